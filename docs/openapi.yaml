openapi: 3.1.0
info:
  title: escrow
  version: "1"
  description: |
    Prepaid units that can be spent at any site. Any node of a site answers, within 2 seconds
    unless the caller sends `Prefer: wait`.
    contract.md says what the answers promise. Any request may have the header `Escrow-Stamp`,
    which dates it; see api.md. Send `Escrow-Retry: true` with the retry of a write, so that a busy
    site can serve first attempts before it.

    Requests may be pipelined. They are then answered in order but run at the same time, so wait
    for a purchase's answer before you rely on it. Over TLS, a `close_notify` ends the answers too.

    A write takes no query parameters, and gets 400 if it has any. Besides the responses listed below,
    any call can get these problems, none of which charges anything:

    | Status | `type`, after `urn:escrow:problem:` | When |
    |---|---|---|
    | 400 | `invalid` | The request has two `Host` or `Authorization` headers, a `Content-Range`, or a path that its account does not have |
    | 404 | `no_such_path` | The path is unknown, and not beneath an account |
    | 405 | `wrong_method` | `Allow` lists the path's methods |
    | 412 | `failed_precondition` | `If-Match` names an entity tag, or a write has `If-None-Match: *` |
    | 415 | `encoded_body` | The body is compressed |
    | 502 | `unavailable` | A proxy has sent `Escrow-Require-Ready`, and the node is not ready |
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:8100
    description: The first node of `./escrow demo`.
security:
  - token: []

paths:
  /v1/accounts/{account}/purchases:
    post:
      operationId: purchase
      summary: Add units to an account. The first purchase opens it.
      description: Takes the role `purchase`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [units]
              additionalProperties: false
              properties:
                units: {type: integer, minimum: 1, maximum: 9007199254740991}
                expires_at: {type: [string, "null"], format: date-time, description: An archiver withdraws what is left of the purchase at this time. A retry's time is ignored.}
      responses:
        "200": {$ref: "#/components/responses/Purchase"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/IdReused"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: lookupPurchaseByKey
      summary: Find what a purchase added.
      description: >-
        Takes the role `purchase` or `read`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Purchase"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NoSuchPurchase"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/purchases/{id}:
    get:
      operationId: lookupPurchase
      summary: The same, with the ID in the path.
      description: >-
        Takes the role `purchase` or `read`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/PathId"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Purchase"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NoSuchPurchase"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/redemptions:
    post:
      operationId: redeem
      summary: Spend units, all or nothing.
      description: Takes the role `redeem`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody: {$ref: "#/components/requestBodies/Units"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "402": {$ref: "#/components/responses/Insufficient"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/FrozenOrCancelled"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/IdReused"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: lookupByKey
      summary: Find what a redemption was charged.
      description: >-
        Takes the role `redeem`, `refund` or `read`. Send the same `Idempotency-Key` as in the redemption.
        This form is safe for every ID behind any proxy.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/redemptions/{id}:
    get:
      operationId: lookup
      summary: The same, with the ID in the path.
      description: Takes the role `redeem`, `refund` or `read`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/PathId"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/redemptions/{id}/cancel:
    post:
      operationId: cancel
      summary: End a redemption that was undecided.
      description: >-
        Takes the role `redeem`. It rules out any charge under the ID for the retention period,
        unless the ID has had a yes. For a caller's own ID, that covers only the site that is asked.
        An `Idempotency-Key` is optional, and must be the same ID.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/PathId"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Cancellation"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/redemptions/{id}/refund:
    put:
      operationId: refund
      summary: Give back units of a redemption or a capture.
      description: >-
        Takes the role `refund`. `units` is the total to have been refunded, so a repeat adds
        nothing. Allow it two seconds.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/PathId"
        - $ref: "#/components/parameters/Prefer"
      requestBody: {$ref: "#/components/requestBodies/Units"}
      responses:
        "200": {$ref: "#/components/responses/Refund"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/ExceedsCharge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/withdrawals:
    post:
      operationId: withdraw
      summary: Take units out of an account, all or nothing.
      description: >-
        Takes the role `withdraw`. It is decided and refused like a redemption, and has IDs of its
        own. It ignores a freeze, and cannot be refunded.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody: {$ref: "#/components/requestBodies/Units"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "402": {$ref: "#/components/responses/Insufficient"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/IdReused"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: lookupWithdrawalByKey
      summary: Find what a withdrawal took.
      description: >-
        Takes the role `withdraw` or `read`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/withdrawals/{id}:
    get:
      operationId: lookupWithdrawal
      summary: The same, with the ID in the path.
      description: >-
        Takes the role `withdraw` or `read`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/PathId"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/freeze:
    put:
      operationId: freeze
      summary: Have every site in reach refuse the account's new redemptions and holds.
      description: >-
        Takes the role `withdraw`, and no body. Repeat it until it is complete. Before protocol version 13, repeat it after adding a site too.
      parameters:
        - $ref: "#/components/parameters/Account"
      responses:
        "200": {$ref: "#/components/responses/Freeze"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: unfreeze
      summary: End a freeze at every site in reach.
      description: >-
        Takes the role `withdraw`, and no body. Repeat it until it is complete.
      parameters:
        - $ref: "#/components/parameters/Account"
      responses:
        "200": {$ref: "#/components/responses/Freeze"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/holds:
    post:
      operationId: hold
      summary: Reserve units for a job whose cost is known only at its end, all or nothing.
      description: >-
        Takes the role `redeem`. It is decided and refused like a redemption. A repeat gives the
        hold's present state, and leaves its timeout as it is. A caller's own ID that is sent to two
        sites makes two holds.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [units]
              additionalProperties: false
              properties:
                units: {type: integer, minimum: 1, maximum: 9007199254740991}
                timeout_s: {type: [integer, "null"], minimum: 1, maximum: 604800, default: 3600}
      responses:
        "200": {$ref: "#/components/responses/HoldReceipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "402": {$ref: "#/components/responses/Insufficient"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/FrozenOrCancelled"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/IdReused"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/holds/{site}/{id}:
    get:
      operationId: getHold
      summary: Read a hold.
      description: Takes the role `redeem` or `read`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/HoldSite"
        - $ref: "#/components/parameters/HoldId"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NoSuchHold"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/holds/{site}/{id}/capture:
    post:
      operationId: capture
      summary: Redeem some of a hold's units under the hold's ID, and free the rest.
      description: >-
        Takes the role `redeem`. The hold's site decides it, even in a cut. While connected, the
        answer may wait for a round trip to the account's steward. If that site has redeemed
        the ID already, the capture adds no charge.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/HoldSite"
        - $ref: "#/components/parameters/HoldId"
        - $ref: "#/components/parameters/Prefer"
      requestBody: {$ref: "#/components/requestBodies/Units"}
      responses:
        "200": {$ref: "#/components/responses/HoldReceipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NoSuchHold"}
        "409": {$ref: "#/components/responses/ClosedOrCancelled"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/WrongUnits"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/holds/{site}/{id}/release:
    post:
      operationId: release
      summary: Free all of a hold's units.
      description: Takes the role `redeem`, and no body. Releasing a released or timed-out hold replays.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/HoldSite"
        - $ref: "#/components/parameters/HoldId"
        - $ref: "#/components/parameters/Prefer"
      responses:
        "200": {$ref: "#/components/responses/HoldReceipt"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NoSuchHold"}
        "409": {$ref: "#/components/responses/Closed"}
        "410": {$ref: "#/components/responses/Expired"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/holds/{site}/{id}/extend:
    post:
      operationId: extend
      summary: Keep a hold open for at least so long from now.
      description: Takes the role `redeem`. It never shortens a hold.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/HoldSite"
        - $ref: "#/components/parameters/HoldId"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [timeout_s]
              additionalProperties: false
              properties:
                timeout_s: {type: integer, minimum: 1, maximum: 604800}
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NoSuchHold"}
        "409": {$ref: "#/components/responses/Closed"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}:
    get:
      operationId: balance
      summary: An account across all sites, or at this one.
      description: >-
        Takes the role `read`, or `withdraw` for a global balance.
        That goes to the account's steward, which asks every site.
        That can take over 450 ms, and a retry starts afresh, so allow it at least a second.
      parameters:
        - $ref: "#/components/parameters/Account"
        - name: view
          in: query
          description: Only this site's rights, with no wide-area call.
          schema: {type: string, enum: [local]}
      responses:
        "200":
          description: The first form, or with `view=local` the second.
          content:
            application/json:
              schema:
                oneOf:
                  - type: object
                    required: [held, complete]
                    additionalProperties: false
                    properties:
                      purchased: {type: integer}
                      redeemed: {type: integer}
                      remaining: {type: integer}
                      reserved: {type: integer, description: The part of `held` that is in open holds.}
                      available: {type: integer, description: "`remaining` less `reserved`."}
                      refunded: {type: integer, description: The part of `purchased` that refunds have added.}
                      withdrawn: {type: integer, description: The part of `redeemed` that withdrawals have taken.}
                      unchecked:
                        type: integer
                        description: >-
                          Present only behind a backlog of request IDs. At most this many of the
                          redeemed units may yet come back as duplicates. Any site can redeem
                          `available` meanwhile.
                      held:
                        type: object
                        description: Rights, by site.
                        additionalProperties: {type: integer}
                      complete:
                        type: boolean
                        description: >-
                          False while a site is out of reach. The totals are then not known,
                          and are left out. So is each site in `held` that was not asked or did not
                          reply: all but this one, if the account's steward is out of reach. It is
                          also false behind a backlog, when the totals are given with `unchecked`.
                  - type: object
                    required: [site, held, reserved, frozen]
                    additionalProperties: false
                    properties:
                      site: {type: string}
                      frozen: {type: boolean, description: This site refuses the account's new redemptions and holds.}
                      held: {type: integer}
                      reserved: {type: integer, description: The part of `held` that is in open holds.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/batch:
    post:
      operationId: batch
      summary: Make up to 10,000 calls at once.
      description: >-
        Each call is authorised, decided and answered by itself, so some may count and others not.
        They run at the same time, and the response leaves when the last has its answer.
        `Prefer` and `Escrow-Stamp` apply to every call. The body may be 2 MiB.
        After a 400, 401 or 413, none of the calls has counted.
      parameters:
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [calls]
              additionalProperties: false
              properties:
                calls:
                  type: array
                  maxItems: 10000
                  items:
                    type: object
                    description: It has those other members that its `op` takes, as api.md lists them.
                    required: [op, account]
                    additionalProperties: false
                    properties:
                      op:
                        type: string
                        enum: [purchase, redeem, lookup, cancel, hold, capture, release, extend, get_hold, refund, withdraw,
                               lookup_withdrawal, lookup_purchase, freeze, unfreeze, set_threshold, balance, local_balance]
                      account: {type: string}
                      id: {$ref: "#/components/schemas/Id"}
                      units: {type: integer, minimum: 0, maximum: 9007199254740991}
                      site: {type: string, description: The hold's.}
                      timeout_s: {type: integer, minimum: 1, maximum: 604800}
                      expires_at: {type: [string, "null"], format: date-time}
                      retry: {type: boolean, description: An earlier attempt got no verdict. A site that is short of capacity serves first attempts first.}
      responses:
        "200":
          description: The calls' answers, in their order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                additionalProperties: false
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      description: The body that the call would have got by itself. It is a problem if it has `code`.
                      additionalProperties:
                        oneOf:
                          - {type: integer}
                          - {type: boolean}
                          - {type: string}
                          - {type: array, items: {type: string}}
                          - {type: object, additionalProperties: {type: integer}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "413": {$ref: "#/components/responses/TooLarge"}

  /v1/sites/{site}/holdings:
    get:
      operationId: holdings
      summary: What a fence of that site would write off, as far as this one has heard.
      description: >-
        Takes the role `read`, for all accounts. It covers the accounts that this node's site
        stewards, so ask every site. For those that the site in question stewards, add up every
        site's `parts` by key.
      parameters:
        - $ref: "#/components/parameters/Site"
        - $ref: "#/components/parameters/From"
      responses:
        "200": {$ref: "#/components/responses/Losses"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sites/{site}/fence:
    put:
      operationId: fence
      summary: Give up on a site for ever. It must be cut off from this one, and most sites must not be.
      description: >-
        Takes the role `admin`, for all accounts. The other sites hear of it by themselves, and
        `counting` in their status is true until their books are settled.
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200":
          description: The fence is durable at this site.
          content:
            application/json:
              schema:
                type: object
                required: [replayed]
                additionalProperties: false
                properties:
                  replayed: {type: boolean, description: It was fenced already.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sites/{site}/fence-as-minority:
    put:
      operationId: fenceAsMinority
      summary: The same, on your word that the sites out of reach are gone, though they are most.
      description: Takes the role `admin`, for all accounts. If you are wrong, units can be spent twice.
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200":
          description: The fence is durable at this site.
          content:
            application/json:
              schema:
                type: object
                required: [replayed]
                additionalProperties: false
                properties:
                  replayed: {type: boolean, description: It was fenced already.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/nodes/{node}/lost:
    put:
      operationId: declareLost
      summary: Let the node that is called start its site without another node of that site.
      description: >-
        Takes the role `admin`, for all accounts. It needs no leader, so send it to every node of
        the site that is up. The lost node counts as an empty disk until the called node may vote.
        The call is refused if the lost node answers, or if a majority of disks would then be lost.
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, description: Its name in the cluster file.}
      responses:
        "200":
          description: The called node no longer waits for that node.
          content:
            application/json:
              schema:
                type: object
                required: [lost]
                additionalProperties: false
                properties:
                  lost: {type: string}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/sites/{site}/nodes/{names}:
    put:
      operationId: confirmNodes
      summary: Let the node that is called found its site, or start it although no other site has vouched for it.
      description: >-
        Takes the role `admin`, for all accounts. It needs no leader, so send it to every node of
        the site that is up. It holds for 3 s, so repeat it until the site has a leader. The call is refused unless the
        called node's cluster file gives its site the very same nodes.
      parameters:
        - {name: site, in: path, required: true, schema: {type: string}, description: The called node's site.}
        - {name: names, in: path, required: true, schema: {type: string}, description: "All of the site's nodes by the newest cluster file, with commas between, and a `~` before each that is retired. If the site's `returned` is not empty, its length follows, with a `*` before it."}
      requestBody:
        description: A waiting node that has data refuses the call without this body, or if its own newest entry is later.
        content:
          application/json:
            schema:
              type: object
              required: [newest_entry]
              additionalProperties: false
              properties:
                newest_entry:
                  type: string
                  format: date-time
                  description: The latest `newest_entry` in the statuses of the site's nodes. It is your word that the site has not served since.
      responses:
        "200":
          description: The called node no longer waits for another site.
          content:
            application/json:
              schema:
                type: object
                required: [confirmed]
                additionalProperties: false
                properties:
                  confirmed: {type: string}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/accounts/{account}/threshold:
    put:
      operationId: setThreshold
      summary: Ask for an alert from the archiver when fewer than so many units remain.
      description: Takes the role `purchase`. 0 clears the threshold.
      parameters:
        - $ref: "#/components/parameters/Account"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Threshold"}
      responses:
        "200":
          description: The threshold is in this site's feed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Threshold"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/events:
    get:
      operationId: events
      summary: Read this site's feed of events, in order.
      description: >-
        Takes the role `read`, for all accounts. With `Prefer: wait=SECONDS` it waits up to 60 s
        for an event. docs/billing.md says what each type of event changes.
      parameters:
        - {name: after, in: query, description: Only later events are read. By default reading starts at the oldest that is kept., schema: {type: integer, format: int64, minimum: 0}}
        - {name: last, in: query, description: "In place of `after`, reading starts with the site's last so many events, of all accounts.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: limit, in: query, description: The most events to return., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: account, in: query, description: Only this account's events are returned., schema: {type: string}}
        - {name: part, in: query, description: "Which feed to read. A divided cluster has one for each part, and requires it.", schema: {type: integer, minimum: 0, maximum: 15}}
      responses:
        "200":
          description: A page of events.
          content:
            application/json:
              schema:
                type: object
                required: [events, next, more, through]
                additionalProperties: false
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  next: {type: integer, format: int64, description: The `after` of the next page.}
                  more: {type: boolean, description: Whether to read on at once.}
                  through: {type: string, format: date-time, description: Every earlier event is numbered `next` or less.}
                  clock_errors:
                    type: array
                    description: The times in which this site found the cluster's clocks to disagree, while any purchase was to expire. Left out if there are none.
                    items:
                      type: object
                      required: [since, until, most_ms]
                      properties:
                        since: {type: string, format: date-time}
                        until: {type: string, format: date-time}
                        most_ms: {type: integer, format: int64, description: Any sites' events of that time may be dated out of order by up to this much.}
        "410":
          description: "`expired`: the site no longer keeps those events. `oldest` is the least `after` that works."
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts:
    get:
      operationId: accounts
      summary: List the accounts that this site has heard of.
      description: Takes the role `read`, for all accounts. Each account is listed by at least one site.
      parameters:
        - $ref: "#/components/parameters/From"
      responses:
        "200":
          description: A page of up to 1,000 accounts.
          content:
            application/json:
              schema:
                type: object
                required: [accounts]
                additionalProperties: false
                properties:
                  accounts: {type: array, items: {type: string}}
                  next: {type: integer, format: int64, description: The `from` of the next page. The last page has none.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/losses:
    get:
      operationId: losses
      summary: What was written off with fenced sites, and how much of it has been credited.
      description: >-
        Takes the role `read`, for all accounts. It covers the accounts that this node's site
        stewards, so ask every site, until its pages name every fence and no longer say `counting`.
        A node that cannot catch up with its site within 2 s answers 503.
      parameters:
        - $ref: "#/components/parameters/From"
      responses:
        "200": {$ref: "#/components/responses/Losses"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/credit:
    put:
      operationId: credit
      summary: Give back units that were written off. They count as a purchase.
      description: >-
        Takes the role `admin`, for all accounts. The units are the total that is to have been
        credited, so a repeat adds nothing. They may not exceed what was written off.
      parameters:
        - $ref: "#/components/parameters/Account"
      requestBody: {$ref: "#/components/requestBodies/Units"}
      responses:
        "200":
          description: The credit counts, and is durable.
          content:
            application/json:
              schema:
                type: object
                required: [units, replayed]
                additionalProperties: false
                properties:
                  units: {type: integer, description: The total so far.}
                  replayed: {type: boolean, description: This call added nothing.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/blocked-purchases/{id}:
    get:
      operationId: findPurchase
      summary: Find whether a purchase under an own ID is credited, blocked or unknown.
      description: >-
        Takes the role `admin`, for all accounts. The account's steward answers. While the books
        are counted after a fence,
        a purchase of a suspended account is neither called unknown nor blocked, and gets 503.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/PurchaseId"
      responses:
        "200": {$ref: "#/components/responses/PurchaseState"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: blockPurchase
      summary: Block a purchase that a lost steward may have credited, unless it is known to be credited.
      description: >-
        Takes the role `admin`, for all accounts. The account must be suspended. For 30
        days, a purchase under a blocked ID is answered `expired`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/PurchaseId"
      responses:
        "200": {$ref: "#/components/responses/PurchaseState"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/accounts/{account}/blocked-purchases:
    get:
      operationId: findPurchaseByKey
      summary: Find whether a purchase under an own ID is credited, blocked or unknown.
      description: The same as above, with the ID in a header, which no proxy alters.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/PurchaseState"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: blockPurchaseByKey
      summary: Block a purchase that a lost steward may have credited, unless it is known to be credited.
      description: The same as above, with the ID in a header, which no proxy alters.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/PurchaseState"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sites/{site}/reopen:
    put:
      operationId: reopen
      summary: Let the accounts that a fenced site stewarded at first take new own-ID purchases again.
      description: >-
        Takes the role `admin`, for all accounts. Send it to the site that lists that one under
        `suspended` in its losses, after blocking every purchase that the lost site may have credited.
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200":
          description: The reopening is durable at this site.
          content:
            application/json:
              schema:
                type: object
                required: [replayed]
                additionalProperties: false
                properties:
                  replayed: {type: boolean, description: They were open already.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/protocol/{version}:
    put:
      operationId: acceptVersion
      summary: Make an upgrade final, so that no node can go back to an older release.
      description: >-
        Takes the role `admin`, for all accounts. Only a site's leader takes it, and only if all of
        that site's nodes know the version. The other sites follow by themselves. Prefer
        `escrow upgrade --finalize`, which first checks the nodes of every site.
      parameters:
        - name: version
          in: path
          required: true
          description: A later version than the site's `protocol.active`. Any in between are skipped.
          schema: {type: integer, examples: [12]}
      responses:
        "200":
          description: The site has durably accepted the version.
          content:
            application/json:
              schema:
                type: object
                required: [replayed]
                additionalProperties: false
                properties:
                  replayed: {type: boolean, description: It had accepted the version already.}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sites/{site}/move-to/{to}:
    put:
      operationId: move
      summary: Give the accounts that a site stewards to another.
      description: >-
        Takes the role `admin`, for all accounts. Send it to the site that it names.
        It is `unavailable` unless every site is in reach and the last change has been settled.
      parameters:
        - $ref: "#/components/parameters/Site"
        - {name: to, in: path, required: true, schema: {type: string}, description: The new steward.}
      responses:
        "200": {$ref: "#/components/responses/Ordered"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sites/{site}/retire:
    put:
      operationId: retire
      summary: Have a site take no new work, and hand back all that it has.
      description: >-
        Takes the role `admin`, for all accounts. Send it to the site that it names.
        It cannot be undone. `retirement` in its status shows how far it has come.
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200": {$ref: "#/components/responses/Ordered"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/sites/{site}/leave:
    put:
      operationId: leave
      summary: Take a site out of the cluster, once its retirement is `closed`.
      description: >-
        Takes the role `admin`, for all accounts. Send it to the site that it names.
        The other sites then list it as fenced, and its feed can no longer be read.
      parameters:
        - $ref: "#/components/parameters/Site"
      responses:
        "200": {$ref: "#/components/responses/Ordered"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/archivers/{archiver}/release:
    put:
      operationId: releaseArchiver
      summary: Keep no more events for an archiver that is gone.
      description: >-
        Takes the role `admin`, for all accounts. The site passes it on to the others.
        An archiver that still runs registers again.
      parameters:
        - {name: archiver, in: path, required: true, schema: {type: string}, description: Its name in a node's status.}
      responses:
        "200": {$ref: "#/components/responses/Ordered"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/status:
    get:
      operationId: status
      summary: What this node knows of itself, its site and the other sites.
      description: Takes any valid token.
      responses:
        "200":
          description: As it was at most 200 ms ago, unless the node is stuck.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        "401": {$ref: "#/components/responses/Unauthenticated"}

  /v1/cluster:
    get:
      operationId: cluster
      summary: The sites and nodes of this node's cluster file.
      description: Takes the role `read`, for all accounts.
      responses:
        "200":
          description: Retired nodes are left out.
          content:
            application/json:
              schema:
                type: object
                required: [sites]
                additionalProperties: false
                properties:
                  sites:
                    type: array
                    items:
                      type: object
                      required: [name, steward, fenced, rtt_ms, nodes]
                      additionalProperties: false
                      properties:
                        name: {type: string}
                        steward: {type: boolean}
                        fenced: {type: boolean}
                        rtt_ms:
                          type: array
                          description: To each site, as configured; 0 if it is not.
                          items: {type: integer}
                        nodes:
                          type: array
                          items:
                            type: object
                            required: [name, number, http]
                            additionalProperties: false
                            properties:
                              name: {type: string}
                              number: {type: integer}
                              http: {type: string, description: Its host and port.}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/activity:
    get:
      operationId: activity
      summary: What the console shows of this node.
      description: Takes the role `read`, for all accounts.
      responses:
        "200":
          description: Counts are of the calls that this node took from callers since it started.
          content:
            application/json:
              schema:
                type: object
                required: [uptime_ms, status, requests, redemptions, waits, hottest]
                additionalProperties: false
                properties:
                  uptime_ms: {type: integer}
                  status: {$ref: "#/components/schemas/Status"}
                  requests:
                    type: object
                    description: >-
                      By kind of call, and then like `redemptions`. The kind `unread` has the calls
                      and gRPC streams that were refused for their headers.
                    additionalProperties: {type: object, additionalProperties: {type: integer}}
                  redemptions:
                    type: object
                    description: By result, which is `ok`, `replayed` or a problem's code.
                    additionalProperties: {type: integer}
                  waits:
                    type: array
                    description: Redemptions by their wait. Each is in one bucket; the last has no bound.
                    items:
                      type: object
                      required: [count]
                      additionalProperties: false
                      properties:
                        up_to_ms: {type: number}
                        count: {type: integer}
                  hottest:
                    type: object
                    description: Up to 16 accounts, with an estimate of their recent attempts a second.
                    additionalProperties: {type: number}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /console/:
    get:
      operationId: console
      summary: The console's page. It holds no data, and asks for a token.
      security: []
      responses:
        "200":
          description: HTML.
          content: {text/html: {schema: {type: string}}}

  /livez:
    get:
      operationId: live
      summary: Whether the process runs.
      description: A node that has done no work for a minute answers 503, and should be restarted.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}

  /readyz:
    get:
      operationId: ready
      summary: Whether to send calls here. A site that is cut off is still ready. A node that has had no leader for 4 s is not.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics. They name no account.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: >-
        From `./escrow token issue`, or from your own issuer as security.md describes. The role
        `admin` may do everything.

  parameters:
    Account:
      name: account
      in: path
      required: true
      description: Letter case matters. A purchase for `.` or `..` is refused, since URL libraries drop those from a path.
      schema: {type: string, pattern: "^[A-Za-z0-9._@:|+=~'-]{1,64}$"}
    Site: {name: site, in: path, required: true, schema: {type: string}}
    HoldSite:
      name: site
      in: path
      required: true
      description: The `site` in the answer to the hold. Any other site forwards the call there.
      schema: {type: string}
    HoldId:
      name: id
      in: path
      required: true
      description: The hold's `Idempotency-Key`, percent-encoded. Avoid IDs with a `/`, and the IDs `.` and `..`, which proxies and URL libraries may alter.
      schema: {$ref: "#/components/schemas/Id"}
    PathId:
      name: id
      in: path
      required: true
      description: >-
        Percent-encoded. A `+` is a plus. A bare `/`, `?` or `#` gets 400, since a proxy may have
        altered the ID. In a lookup, use the header instead if your IDs can contain a `/`, or be `.` or `..`.
      schema: {$ref: "#/components/schemas/Id"}
    PurchaseId:
      name: id
      in: path
      required: true
      description: A caller's own ID, percent-encoded.
      schema: {$ref: "#/components/schemas/Id"}
    From:
      name: from
      in: query
      description: The `next` of the page before.
      schema: {type: integer}
    Prefer:
      name: Prefer
      in: header
      description: >-
        `wait=N` (RFC 7240) asks for a decision instead of speed. The node keeps trying for up to N
        seconds, at most 60, where during a partition it would otherwise answer `unavailable` after
        150 ms. Give your own timeout more than N. A yes can say `replayed` if one of the node's own
        retries fetched it. A node ignores the preference if it has 10,000 such calls open, or the
        account's share of them, which is at most 4,096.
      schema: {type: string, examples: [wait=5]}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: >-
        The request's ID: 1 to 255 visible ASCII characters. Sent again, it counts once. A new ID
        that a proxy could tidy into another, such as `/job`, `job/` or `../job`, gets 400. It may be
        put in double quotes, which are no part of it, so `"job-1"` is `job-1`. Inside them `\"`
        stands for a quote and `\\` for a backslash (RFC 9651). Nothing may follow the closing
        quote, so `"job";v=1` gets 400. An ID that itself begins with a quote and has another must be
        sent in the quoted form. A lookup's path and gRPC take the ID as it stands.

        This differs from the IETF's draft of the header in two ways. A refusal is not replayed, so
        the same ID works after a top-up. A retry that arrives while the first attempt is in flight
        gets the answer, not 409.
      schema: {type: string, pattern: "^[!-~]{1,512}$"}

  requestBodies:
    Units:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [units]
            additionalProperties: false
            properties:
              units: {type: integer, minimum: 1, maximum: 9007199254740991}

  schemas:
    Threshold:
      type: object
      required: [units]
      additionalProperties: false
      properties:
        units: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    Event:
      type: object
      required: [site, seq, time, type, account, units]
      additionalProperties: false
      properties:
        site: {type: string}
        part: {type: integer, description: "In a divided cluster, the account's part."}
        seq: {type: integer, format: int64, description: "It counts the events of the site, or of its part, from 1."}
        time: {type: string, format: date-time}
        type: {type: string, enum: [purchase, redemption, duplicate, refund, withdrawal, credit, write_off, hold_timed_out, threshold, freeze, witnessed, spent_before]}
        account: {type: string}
        id: {type: string, description: "The caller's request ID. A purchase, a redemption and a withdrawal always have one."}
        ref: {type: string, description: "It is the same at all sites for one request, and for its refunds and duplicates."}
        units: {type: integer, format: int64, description: They are negative only for a write-off that has fallen and for an archive's own events.}
        refunded: {type: integer, format: int64, description: "Of a duplicate: this site's refunds that count elsewhere."}
        expires_at: {type: string, format: date-time, description: Of a purchase that expires or its witness.}
        held_at: {type: string, format: date-time, description: "Of a capture, when its hold was made, if the site then knew of any purchase with an expiry."}
        totals:
          type: object
          description: Of a write-off in a feed, from protocol version 13. docs/billing.md says how to book them.
          required: [written_off, refunded, fenced_sites]
          properties:
            written_off: {type: integer, format: int64}
            refunded: {type: integer, format: int64, description: What the fenced sites have refunded or still owe.}
            fenced_sites: {type: integer, description: How many lost or retired sites these figures are about.}
        capture: {type: boolean, description: It is true of a redemption that ended a hold.}
    Id: {type: string, pattern: "^[!-~]{1,255}$"}
    MintedId:
      type: string
      description: >-
        An ID that names the site which decides it. It is `req_`, the site's name exactly as in the
        cluster file, `_`, and a UUIDv7 (RFC 9562) in the 26 characters of a TypeID's suffix. Any
        other ID is a caller's own. The whole is a TypeID only if the site's name has no digit or
        hyphen and does not end in `_`. So have a TypeID library make an ID with no prefix, and put
        `req_SITE_` before it.
      pattern: "^req_[a-z][a-z0-9_-]{0,31}_[0-7][0-9a-hjkmnp-tv-z]{9}[ef][0-9a-hjkmnp-tv-z]{2}[89abrstv][0-9a-hjkmnp-tv-z]{12}$"
      examples: [req_iad_01h455vb4pex5vsknk084sn02q, req_us-east-1_01h455vb4pex5vsknk084sn02q]
    Status:
      type: object
      required: [site, name, number, ready, version, protocol, leads, leader, term, applied_index, members,
                 lag, reach, relayed, fenced, counting, stewards, retiring, retirement, archivers, alarms, counters]
      additionalProperties: false
      properties:
        site: {type: string}
        name: {type: string}
        number: {type: integer, description: "Its position in its site, from 0."}
        version: {type: string, description: "The release that the node runs."}
        protocol:
          type: object
          required: [active, accepted, newest]
          additionalProperties: false
          properties:
            active: {type: integer, description: The version whose rules and formats the site follows.}
            accepted: {type: integer, description: The version that all of the site's nodes must know.}
            newest: {type: integer, description: The newest version that this node's release knows.}
        identity: {type: string, description: "A digest of the secret, stewards and parts in this node's cluster file."}
        retention_s: {type: integer, description: "The figure in this node's cluster file."}
        ready: {type: boolean}
        why_unready: {type: string, description: "The cause, if the node is not ready."}
        leads: {type: boolean}
        leader: {type: integer, description: "The number of the leader, or -1."}
        fronts:
          type: array
          items: {type: integer}
          description: The numbers of the nodes that clients should call. It is empty in a site of under eight nodes.
        parts: {type: integer, description: How many parts the accounts are divided into. It is absent if they are undivided.}
        primaries: {type: array, items: {type: integer}, description: "In a divided cluster, the node that decides each part, or -1 if this node does not know."}
        runs: {type: array, items: {type: integer}, description: "In a divided cluster, the parts that this node runs. It passes the calls, reads and orders of the others on."}
        unheard: {type: array, items: {type: integer}, description: "In a divided cluster, the parts of which this node has no news. The rest of the status speaks for all the others."}
        term: {type: integer}
        applied_index: {type: integer}
        newest_entry:
          type: string
          format: date-time
          description: When the newest entry of this node's log was made, by its leader's clock. It is absent if the log is empty.
        members: {type: array, items: {type: integer}}
        lag:
          type: object
          description: Log entries that each member lacks. Only the leader knows.
          additionalProperties: {type: integer}
        reach:
          type: object
          additionalProperties: {type: string, enum: [up, silent, cut]}
        relayed: {type: array, items: {type: string}, description: The sites that are heard only through a third. Only the leader knows.}
        reached_lately: {type: array, items: {type: string}, description: The sites that this leader has reached in the last hour. It vouches for no other.}
        fenced: {type: array, items: {type: string}, description: These are not in `reach`.}
        counting: {type: boolean, description: "A fence, a move or a new site is still being settled."}
        stewards: {type: array, items: {type: string}, description: The steward of each share of the accounts.}
        retiring: {type: array, items: {type: string}, description: The members that are retiring.}
        retirement:
          type: string
          enum: [not_retiring, moving_slots, returning_rights, awaiting_holds, awaiting_expiry, awaiting_archivers, closed, left]
          description: How far this node's site has come with retiring.
        archivers:
          type: object
          additionalProperties: {type: integer}
          description: By name, how many of this site's events each of its archivers has yet to acknowledge.
        alarms: {type: array, items: {type: string}}
        counters: {type: object, additionalProperties: {type: integer}}
    Problem:
      type: object
      description: RFC 9457. Programs should act on `code`.
      required: [type, title, status, code, detail]
      additionalProperties: false
      properties:
        type: {type: string, description: "`urn:escrow:problem:` and the code, except for the kinds of `invalid` in the table at the top."}
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum: [insufficient, cut_off, unavailable, overloaded, id_reused, expired, not_found,
                 invalid, unauthenticated, forbidden, too_large, closed, exceeds, frozen, cancelled]
        detail: {type: string}
        state: {type: string, enum: [captured, released, timed_out], description: "Only with `closed`: how the hold was closed."}
        within_s: {type: integer, description: "Only with a lookup's `not_found`: how many seconds back the answer holds for a caller's own ID."}
        oldest: {type: integer, description: "Only with the feed's `expired`: the least `after` that works."}
        steward_busy: {type: boolean, description: "Only with `overloaded`: the call needs its account's steward, which is asked for more than it can decide."}

  responses:
    Receipt:
      description: The redemption or withdrawal counts, and is durable on a majority of its site's nodes.
      content:
        application/json:
          schema:
            type: object
            required: [units, site, replayed]
            additionalProperties: false
            properties:
              units: {type: integer}
              site: {type: string, description: The site that decided it.}
              replayed: {type: boolean, description: An earlier attempt had already counted.}
    Hold:
      description: The hold as it stands.
      content:
        application/json:
          schema:
            type: object
            required: [site, units, state, captured]
            additionalProperties: false
            properties:
              site: {type: string, description: The site that keeps the hold.}
              units: {type: integer, description: How many were reserved.}
              state: {type: string, enum: [open, captured, released, timed_out]}
              captured: {type: integer, description: "How many were redeemed, which is 0 unless it is captured."}
    HoldReceipt:
      description: The call counts, and is durable on a majority of the nodes of the hold's site.
      content:
        application/json:
          schema:
            type: object
            required: [site, units, state, captured, replayed]
            additionalProperties: false
            properties:
              site: {type: string, description: The site that keeps the hold.}
              units: {type: integer, description: How many were reserved.}
              state: {type: string, enum: [open, captured, released, timed_out]}
              captured: {type: integer, description: "How many were redeemed, which is 0 unless it is captured."}
              replayed: {type: boolean, description: An earlier attempt had already counted.}
    Purchase:
      description: The purchase counts, and is durable.
      content:
        application/json:
          schema:
            type: object
            required: [units, replayed]
            additionalProperties: false
            properties:
              units: {type: integer}
              replayed: {type: boolean, description: An earlier attempt had already counted.}
    Refund:
      description: The refund counts.
      content:
        application/json:
          schema:
            type: object
            required: [units, complete, replayed]
            additionalProperties: false
            properties:
              units: {type: integer, description: The highest total that is known to have been refunded.}
              complete: {type: boolean, description: Every site has applied it. The rest do so once they are in reach.}
              replayed: {type: boolean, description: The total did not rise.}
    Freeze:
      description: Where the call has taken effect.
      content:
        application/json:
          schema:
            type: object
            required: [sites, complete]
            additionalProperties: false
            properties:
              sites: {type: array, items: {type: string}}
              complete: {type: boolean, description: Those are all of the sites.}
    Ordered:
      description: The order is durable at this site.
      content:
        application/json:
          schema:
            type: object
            required: [replayed]
            additionalProperties: false
            properties:
              replayed: {type: boolean, description: There was nothing left to do.}
    FrozenOrCancelled:
      description: "`frozen`: the account takes no new redemptions or holds. `cancelled`: the ID has been cancelled."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    ClosedOrCancelled:
      description: "`closed`: the hold has closed, and `state` says how. `cancelled`: the ID has been cancelled, and the hold is still open."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Cancellation:
      description: The ID's outcome, which is final.
      content:
        application/json:
          schema:
            type: object
            required: [cancelled, units, site]
            additionalProperties: false
            properties:
              cancelled: {type: boolean, description: "The ID is ruled out. If this is false it has had a yes, which stands."}
              units: {type: integer, description: "The units of that yes, or 0."}
              site: {type: string, description: "The site that charged the ID, or that has cancelled it."}
    ExceedsCharge:
      description: "`exceeds`: the ID was charged fewer units."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NoSuchPurchase:
      description: "`not_found`: no purchase has been credited under this ID, or it was before the retention period. The attempts that had been given up will not be credited."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    PurchaseState:
      description: What the account's steward knows of the ID.
      content:
        application/json:
          schema:
            type: object
            required: [state, units]
            additionalProperties: false
            properties:
              state: {type: string, enum: [credited, blocked, unknown]}
              units: {type: integer, description: "What was credited, or 0."}
    Losses:
      description: One page, which may be empty and yet not the last. An account may come twice.
      content:
        application/json:
          schema:
            type: object
            required: [accounts, parts, lost_books, suspended, fenced, counting]
            additionalProperties: false
            properties:
              accounts:
                type: array
                items:
                  type: object
                  required: [account, units, credited]
                  additionalProperties: false
                  properties:
                    account: {type: string}
                    units: {type: integer}
                    credited: {type: integer}
              parts:
                type: array
                items:
                  type: object
                  required: [key, units]
                  additionalProperties: false
                  properties:
                    key: {type: string, description: The account's fingerprint.}
                    account: {type: string, description: "Only in the heir's part, which may come twice."}
                    units: {type: integer}
              lost_books:
                type: array
                items: {type: string}
                description: First stewards whose books are gone, so that their accounts' losses are unknown.
              suspended:
                type: array
                items: {type: string}
                description: First stewards whose accounts take no new own-ID purchase until they are reopened at this site.
              fenced:
                type: array
                items: {type: string}
                description: The sites whose fences this site has heard of.
              counting: {type: boolean, description: This site has yet to work out what was lost with them.}
              next: {type: integer, description: Absent from the last page.}
              heir: {type: string, description: The site that would take over as steward.}
    Text:
      description: Plain text.
      content: {text/plain: {schema: {type: string}}}
    Invalid:
      description: "`invalid`: the detail says what to change."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unauthenticated:
      description: "`unauthenticated`: the token is missing, wrong, expired or revoked."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Insufficient:
      description: "`insufficient`: the global balance is proven too small."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Forbidden:
      description: "`forbidden`: the token lacks the role, or is for other accounts."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NotFound:
      description: "`not_found`: it was not charged in the last `within_s` seconds, which is the retention period. An own ID that was charged earlier may have been forgotten. For a minted ID the answer holds for all time."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NoSuchHold:
      description: "`not_found`: that site has no hold with this ID, or it closed before the retention period."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Closed:
      description: "`closed`: the hold was captured, was released or timed out, as `state` says."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    WrongUnits:
      description: "`exceeds`: the hold has fewer units. Or `id_reused`: the ID was captured or redeemed with other units."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Expired:
      description: "`expired`: the minted ID is older than the retention period, or it or the hold's path names a fenced site; or an operator has blocked the purchase; or no site can refund the charge any more."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    TooLarge:
      description: "`too_large`: over 4 KiB of body or request line, or 8 KiB of headers. A batch may have 2 MiB of body and 10,000 calls."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    IdReused:
      description: "`id_reused`: the ID was used with other units."
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Overloaded:
      description: "`overloaded`: turned away and not charged, since the site is over its capacity, its disks are nearly full, it has too many holds, or the account is over its share."
      headers:
        Retry-After: {required: true, schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unavailable:
      description: >-
        `unavailable`: no decision yet, so retry with the same ID; the detail names the site that is
        needed. Or `cut_off`: this site's rights
        are too few and the rest is out of reach; not charged.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
