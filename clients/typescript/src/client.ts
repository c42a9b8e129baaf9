import { mint, siteOf } from "./ids.js";
import { Node, type Request } from "./node.js";
import { Nodes } from "./nodes.js";
import type { AccountPage, Balance, Cancellation, EventPage, Freeze, Hold, LocalBalance, PartialBalance, Problem, Refund, Result, Yes } from "./results.js";
import { problem } from "./results.js";
import { Router } from "./router.js";
import { Site } from "./site.js";
import { type TokenSource, Tokens } from "./tokens.js";
import { trustIn } from "./trust.js";

export interface Settings {
  /** The URLs of some or all nodes of each site. The first site is the home site. */
  sites: Record<string, readonly string[]>;
  /** A bearer token, or a function that is asked for one at the first call and whenever a node refuses the last. */
  token?: TokenSource;
  /** The authorities to trust for https, as PEM, in place of the system's. */
  ca?: string | Buffer;
  /** The path of such a file. If a nodes.pem lies beside it, each new connection to a node also needs a key that is listed there. */
  caFile?: string;
  /** How long a call may take, retries included. The default is 10 s. */
  timeoutMs?: number;
  /** How long each site gets to decide a call that the next could decide too. The default is 4 s. */
  failoverAfterMs?: number;
}

/** One call of a batch. Its members are the arguments of the method that `op` names. */
export type Call = { op: "balance"; account: string } | CallWithId;

type CallWithId = { account: string; id: string } & (
  | { op: "redeem" | "withdraw"; units: number }
  | { op: "purchase"; units: number; expiresAt?: Date }
  | { op: "hold"; units: number; timeoutS?: number }
  | { op: "capture"; site: string; units: number }
  | { op: "extend"; site: string; timeoutS: number }
  | { op: "release"; site: string }
  | { op: "refund"; totalUnits: number }
);

/** What a batch's call of that op resolves to, unless it meets a problem. */
type AnswerTo<Op> = Op extends "balance" ? Balance | PartialBalance : Op extends "refund" ? Refund : Yes | Hold;

/** A path has these as text, whatever their type. */
const IN_PATHS = ["account", "site", "id"];

interface EventQuery {
  after?: number | string;
  account?: string;
  limit?: number;
}

/**
 * A caller's way into a cluster. Make one for the process.
 *
 * A call is retried with the same ID until it is decided or its time is up. A refusal or a failure of
 * the network resolves to a problem. If that is `undecided`, the call may have counted: keep the ID,
 * and send it again.
 */
export class Client {
  readonly #home: string;
  readonly #router: Router;
  /** Until a read of the feed shows otherwise. */
  #parts = 1;

  constructor({ sites, token = "", ca, caFile, timeoutMs = 10_000, failoverAfterMs = 4_000 }: Settings) {
    const [tokens, trust] = [new Tokens(token), trustIn(ca, caFile)];
    const nodesAt = (site: string, urls: readonly string[]) => new Nodes(urls.map((url) => new Node(site, url, trust)));
    const byName = new Map(Object.entries(sites).map(([name, urls]) => [name, new Site(nodesAt(name, urls), tokens)]));
    const [home] = byName;
    if (!home || Object.values(sites).some((urls) => urls.length === 0)) {
      throw new TypeError("give at least one site, and at least one node's URL for each");
    }
    if (!(timeoutMs > 0 && failoverAfterMs > 0)) throw new RangeError("timeoutMs and failoverAfterMs must be positive");
    this.#home = home[0];
    this.#router = new Router(byName, home[1], timeoutMs, failoverAfterMs);
  }

  /** Mints an ID that only the home site decides. Store it with the job before you send it. */
  newId(): string {
    return mint(this.#home);
  }

  /** Adds units to an account. The first purchase opens it. */
  purchase(account: string, id: string, units: number, expiresAt?: Date): Promise<Result<Yes>> {
    return this.#call(mergeable("purchase", account, id, keyed("POST", path(account, "purchases"), id, { units, expires_at: expiresAt })));
  }

  /** Asks for an alert from the archiver when fewer than so many units remain. 0 ends that. */
  setThreshold(account: string, units: number): Promise<Result<{ units: number }>> {
    return this.#call({ method: "PUT", path: path(account, "threshold"), body: { units } });
  }

  /** Spends all of the units or none. */
  redeem(account: string, id: string, units: number): Promise<Result<Yes>> {
    return this.#call(mergeable("redeem", account, id, cancellable(account, "redemptions", id, { units })));
  }

  /** Makes the calls at the same time, in few requests. Each is decided and retried by itself, and the results are in order. */
  batch<C extends Call>(calls: readonly C[]): Promise<Result<AnswerTo<C["op"]>>[]> {
    return Promise.all(calls.map((call) => this.#make(call) as Promise<Result<AnswerTo<C["op"]>>>));
  }

  #make(call: Call): Promise<Result<AnswerTo<Call["op"]>>> {
    if ((call.account as unknown) == null) return Promise.resolve(problem("invalid", "the account is missing"));
    if (call.op === "balance") return this.balance(call.account);
    const { account, id } = call;
    switch (call.op) {
      case "redeem":
      case "withdraw":
        return this[call.op](account, id, call.units);
      case "purchase":
        return this.purchase(account, id, call.units, call.expiresAt);
      case "hold":
        return this.hold(account, id, call.units, call.timeoutS);
      case "capture":
        return this.capture(account, call.site, id, call.units);
      case "extend":
        return this.extend(account, call.site, id, call.timeoutS);
      case "release":
        return this.release(account, call.site, id);
      case "refund":
        return this.refund(account, id, call.totalUnits);
      default:
        return Promise.resolve(problem("invalid", "a batch takes no such op"));
    }
  }

  /** Finds a redemption's charge, or says `not_found`. */
  lookup(account: string, id: string): Promise<Result<Yes>> {
    return this.#call(lookupOf(account, "redemptions", id));
  }

  /** Reserves units for a job whose cost is not yet known. Start the job only if the state is `open`. */
  hold(account: string, id: string, units: number, timeoutS = 3600): Promise<Result<Hold>> {
    return this.#call(mergeable("hold", account, id, cancellable(account, "holds", id, { units, timeout_s: timeoutS })));
  }

  /** Redeems some of a hold's units under its ID, and frees the rest. */
  capture(account: string, site: string, id: string, units: number): Promise<Result<Hold>> {
    return this.#call(changeOf(account, site, id, "capture", { units }));
  }

  /** Frees all of a hold's units. If that site has no hold under an own ID, every listed site is asked. */
  release(account: string, site: string, id: string): Promise<Result<Hold>> {
    const at = (each: string) => changeOf(account, each, id, "release");
    const hold = keyed("POST", path(account, "holds"), id);
    return this.#call(hold.site === undefined ? { ...at(site), release: { hold, at } } : at(site));
  }

  /** Keeps a hold open for at least so long from now. */
  extend(account: string, site: string, id: string, timeoutS: number): Promise<Result<Hold>> {
    return this.#call(changeOf(account, site, id, "extend", { timeout_s: timeoutS }));
  }

  getHold(account: string, site: string, id: string): Promise<Result<Hold>> {
    return this.#call({ method: "GET", path: path(account, "holds", site, id), site, lane: "local" });
  }

  /** Ends an undecided redemption, unless it has had a yes. An own ID is cancelled at all of this client's sites. */
  cancel(account: string, id: string): Promise<Result<Cancellation>> {
    return this.#call(cancelOf(account, id));
  }

  /** Gives back units of a redemption or a capture, until so many have been in all. */
  refund(account: string, id: string, totalUnits: number): Promise<Result<Refund>> {
    const request = keyed("PUT", path(account, "redemptions", id, "refund"), id, { units: totalUnits });
    return this.#call(mergeable("refund", account, id, { ...request, waitS: 2 }));
  }

  /** Takes all of the units or none out of an account, even a frozen one. */
  withdraw(account: string, id: string, units: number): Promise<Result<Yes>> {
    return this.#call(mergeable("withdraw", account, id, { ...keyed("POST", path(account, "withdrawals"), id, { units }), lane: "local" }));
  }

  lookupWithdrawal(account: string, id: string): Promise<Result<Yes>> {
    return this.#call(lookupOf(account, "withdrawals", id));
  }

  lookupPurchase(account: string, id: string): Promise<Result<Yes>> {
    return this.#call(keyed("GET", path(account, "purchases"), id));
  }

  /** Has every site in reach refuse new redemptions and holds. Repeat it until it is complete. */
  freeze(account: string): Promise<Result<Freeze>> {
    return this.#call({ method: "PUT", path: path(account, "freeze"), waitS: 2 });
  }

  unfreeze(account: string): Promise<Result<Freeze>> {
    return this.#call({ method: "DELETE", path: path(account, "freeze"), waitS: 2 });
  }

  /** Asks every site, so it is far slower than a redemption. */
  balance(account: string): Promise<Result<Balance | PartialBalance>> {
    return this.#call({ method: "GET", path: path(account), waitS: 2, inBatch: ifPlain({ op: "balance", account }) });
  }

  /** The home site's share of the account. */
  localBalance(account: string): Promise<Result<LocalBalance>> {
    return this.#call({ method: "GET", path: `${path(account)}?view=local`, site: this.#home, lane: "local" });
  }

  /**
   * Reads one site's events, from its oldest by default. It waits up to a second for an event.
   *
   * In a divided cluster it reads every part's feed, `limit` applies to each, and `next` is a text.
   */
  async events(site: string, query: EventQuery = {}): Promise<Result<EventPage>> {
    if (this.#parts === 1) {
      const answer = await this.#readAt<EventPage>(site, "/v1/events", { ...query });
      if (answer.ok || answer.code !== "invalid") return answer;
      const status = await this.#readAt<{ parts?: number }>(site, "/v1/status", {});
      if (!status.ok) return status;
      if (!status.parts) return answer;
      this.#parts = status.parts;
    }
    return this.#eventsOfParts(site, query);
  }

  async #eventsOfParts(site: string, query: EventQuery): Promise<Result<EventPage>> {
    const isOneNumber = String(query.after ?? 0) === "0";
    // As a number, 17.40 has become 17.4.
    if (!isOneNumber && typeof query.after !== "string") return problem("invalid", "a divided cluster's cursor is a text; keep it as one");
    const seqs: EventQuery["after"][] = isOneNumber ? Array.from({ length: this.#parts }, () => query.after) : String(query.after).split(".");
    if (seqs.length !== this.#parts) return problem("invalid", "after must be 0, or the next of an earlier page");
    const pages: EventPage[] = [];
    let gone: Problem | undefined;
    for (const [part, after] of seqs.entries()) {
      const waits = part === seqs.length - 1 && !gone && !pages.some((page) => page.events.length > 0 || page.more);
      const answer = await this.#readAt<EventPage>(site, "/v1/events", { ...query, part, after }, waits ? 1 : 0);
      if (answer.ok) pages.push(answer);
      else if (answer.code === "expired") [gone, seqs[part]] = [answer, answer.oldest];
      else return answer;
    }
    if (gone) return { ...gone, oldest: seqs.join(".") };
    return {
      ok: true,
      events: pages.flatMap((page) => page.events),
      next: pages.map((page) => page.next).join("."),
      more: pages.some((page) => page.more),
      through: pages.map((page) => page.through).reduce((a, b) => (a < b ? a : b)),
    };
  }

  /** Lists the accounts that one site knows, from the last page's `next`. Ask every site to find them all. */
  accounts(site: string, from?: number): Promise<Result<AccountPage>> {
    return this.#readAt(site, "/v1/accounts", { from });
  }

  /** Closes the connections. Idle ones do not keep a process alive. */
  close(): void {
    this.#router.sites.forEach((site) => site.close());
  }

  async #readAt<T extends object>(site: string, path: string, parameters: Record<string, string | number | undefined>, waitS = 1): Promise<Result<T>> {
    if (!this.#router.sites.has(site)) return problem("invalid", `this client was given no nodes of '${site}'`);
    const query = Object.entries(parameters).flatMap(([name, value]) => (value == null ? [] : `${name}=${encodeURIComponent(value)}`));
    // A node whose site has no leader waits two seconds for one, and then answers by itself.
    return this.#call<T>({ method: "GET", path: query.length > 0 ? `${path}?${query.join("&")}` : path, site, lane: "pages", waitS, slackMs: 3_500 - 1000 * waitS });
  }

  async #call<T extends object>(request: Request): Promise<Result<T>> {
    if ("id" in request && !(typeof request.id === "string" && /^[!-~]{1,255}$/.test(request.id))) {
      return problem("invalid", "a request ID is 1 to 255 visible ASCII characters");
    }
    // JSON has null for these, which a node takes for a value that is left out.
    const [unwritable] = Object.entries(request.body ?? {}).find(([, value]) => value !== null && JSON.stringify(value) === "null") ?? [];
    if (unwritable) return problem("invalid", `${unwritable} is not a finite number or a valid date`);
    const answer = (await this.#router.call(request)) as Result<T>;
    return answer;
  }
}

function keyed(method: Request["method"], path: string, id: string, body?: object): Request {
  return { method, path, id, body, site: siteOf(id) };
}

/** Only a minted ID's own site knows all about it. */
function lookupOf(account: string, kind: string, id: string): Request {
  const request = keyed("GET", path(account, kind), id);
  return request.site === undefined ? request : { ...request, lane: "local" };
}

function cancellable(account: string, kind: string, id: string, body: object): Request {
  return { ...keyed("POST", path(account, kind), id, body), lane: "local", cancel: () => cancelOf(account, id) };
}

function changeOf(account: string, site: string, id: string, action: string, body?: object): Request {
  const inBatch = ifPlain({ op: action, account, site, id, ...body });
  return { method: "POST", path: path(account, "holds", site, id, action), body, site, lane: "local", inBatch };
}

function mergeable(op: string, account: string, id: string, request: Request): Request {
  return { ...request, inBatch: ifPlain({ op, account, id, ...request.body }) };
}

/** Any other call goes alone, since it could spoil a batch, or be read otherwise there than in a path. */
function ifPlain<T extends object>(call: T): T | undefined {
  const isPlain = ([name, value]: [string, unknown]) =>
    typeof value === "string" ? /^[!-~]{1,255}$/.test(value) : !IN_PATHS.includes(name) && (value == null || typeof value === "number" || value instanceof Date);
  return Object.entries(call).every(isPlain) ? call : undefined;
}

function cancelOf(account: string, id: string): Request {
  return { ...keyed("POST", path(account, "redemptions", id, "cancel"), id), lane: "local", isCancel: true };
}

export function path(account: string, ...rest: string[]): string {
  if ((account as unknown) == null) throw new TypeError("the account is missing");
  return `/v1/accounts/${[account, ...rest].map(encodeURIComponent).join("/")}`;
}
