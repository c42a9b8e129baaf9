"""Plain HTTP calls to a cluster, each written to the record with its reply."""

import asyncio
import contextvars
import json
import re
import ssl
import time
from urllib.parse import quote, urlencode, urlsplit

from batches import Batches, member

TIMEOUT_S = 3
REFUSALS = ("insufficient", "cut_off", "id_reused", "expired", "invalid", "frozen", "cancelled")
ANSWERS = ("yes", "not_found", "closed", "exceeds", *REFUSALS)
HOLD_HAS = {"site", "units", "state", "captured"}
SUCCESS_HAS = dict(buy={"units", "replayed"}, redeem={"units", "site", "replayed"}, lookup={"units", "site"},
                   read={"complete"}, local={"site", "held"}, extend=HOLD_HAS, get_hold=HOLD_HAS,
                   **dict.fromkeys(["hold", "capture", "release"], HOLD_HAS | {"replayed"}),
                   withdraw={"units", "site", "replayed"}, lookup_withdrawal={"units", "site"}, lookup_purchase={"units"},
                   refund={"units", "complete", "replayed"}, freeze={"sites", "complete"}, unfreeze={"sites", "complete"},
                   cancel={"cancelled", "units", "site"},
                   events={"events", "next", "more", "through"}, statement={"opening", "closing", "events", "until", "complete"},
                   summary={"remaining", "as_of", "complete"}, usage={"usage", "complete"})
FROM_THE_ARCHIVE = ("statement", "summary", "usage")
PHASE: contextvars.ContextVar[str | None] = contextvars.ContextVar("phase", default=None)  # For a task that is ahead of the others.
_MINTED = re.compile(r"req_([a-z]+)_[0-7][0-9a-hjkmnp-tv-z]{25}")
_EPOCH_S = time.time() - time.monotonic()


def now():
    """Unix time that never steps, so that one recorder's calls are in their true order."""
    return _EPOCH_S + time.monotonic()


def mint(site, random, age_s=0):
    """A TypeID: a version 7 UUID in base 32, behind the site's name."""
    millis = int((now() - age_s) * 1000)
    uuid = millis << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)
    digits = ("0123456789abcdefghjkmnpqrstvwxyz"[uuid >> shift & 31] for shift in range(125, -1, -5))
    return f"req_{site}_{''.join(digits)}"


def minted_site(request_id):
    match = _MINTED.fullmatch(request_id or "")
    return match and match[1]


def minted_at(request_id):
    digits = ("0123456789abcdefghjkmnpqrstvwxyz".index(digit) for digit in request_id[-26:-16])
    return sum(digit << 5 * (9 - place) for place, digit in enumerate(digits)) / 1000


def decider(call):
    """A call about a hold names the hold's site as `at`."""
    return call.get("at") or minted_site(call["id"]) or call["site"]


class Wire:
    """One call at a time on a connection, so that no reply waits behind another."""

    def __init__(self, cluster, record, must_wait=lambda: False):
        self.must_wait = must_wait
        self.token = cluster.get("token", "")
        self.nodes = {s: [urlsplit(url) for url in urls] for s, urls in cluster["sites"].items()}
        self.archive = cluster.get("archive") and urlsplit(cluster["archive"])
        self.record = record
        self.tls = ssl.create_default_context()  # SSL_CERT_FILE names a cluster's own authority.
        self.idle = {}
        self.batches = Batches(cluster.get("batches", 0), self._send_batch)
        self.parts = list(range(cluster["parts"])) if cluster.get("parts", 1) > 1 else [None]
        self.phase = "opening"

    async def call(self, op, site, node, account, request_id=None, units=None, **labels):
        while self.must_wait():
            await asyncio.sleep(0.2)
        url = self.archive if op in FROM_THE_ARCHIVE else self.nodes[site][node]
        call = dict(op=op, site=site, node=node, account=account, id=request_id, units=units,
                    phase=PHASE.get() or self.phase, sent=now(), **labels)
        patience_s = call.get("patience_s") or TIMEOUT_S + call.get("wait", 0)
        try:
            if self.batches.take(call):
                status, body = await self.batches.reply_to(call, decider(call))
            else:
                status, body = await asyncio.wait_for(self._exchange(url, self._request(call)), patience_s)
            call.update(status=status, **({"code": "probed"} if op == "ready" else self._understand(op, status, body)))
        except asyncio.TimeoutError:
            call.update(status=0, code="timeout")
        except ConnectionRefusedError:
            call.update(status=0, code="unsent")
        except (OSError, asyncio.IncompleteReadError):
            call.update(status=0, code="broken")
        call["got"] = now()
        self.batches.note(call)
        if "keep" in call and "reply" in call:
            events = call["reply"]["events"]
            call["reply"].update(count=len(events), events=[event for event in events if event["account"].startswith(call["keep"])])
        self.write(call)
        return call

    async def _send_batch(self, calls):
        """All go to the first one's node, and are recorded so."""
        site, node, body = calls[0]["site"], calls[0]["node"], json.dumps(dict(calls=[member(call) for call in calls]))
        for call in calls:
            call.update(node=node, sent=now(), batch=len(calls))
        request = f"POST /v1/batch {self._headers()}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        return await asyncio.wait_for(self._exchange(self.nodes[site][node], request), TIMEOUT_S)

    def write(self, line):
        self.record.write(json.dumps(line, separators=(",", ":")) + "\n")

    @staticmethod
    def _understand(op, status, body):
        try:
            reply = json.loads(body)
            if status == 200 and SUCCESS_HAS[op] <= reply.keys():
                return dict(code="yes", reply=reply)
            return dict(code=reply["code"], detail=reply["detail"], **{key: reply[key] for key in ["state"] if key in reply})
        except (ValueError, KeyError):
            return dict(code="garbled", detail=repr(body))

    def _headers(self):
        return f"HTTP/1.1\r\nHost: escrow\r\nAuthorization: Bearer {self.token}\r\n"

    def _request(self, call):
        headers = self._headers()
        headers += f"Prefer: wait={call['wait']}\r\n" if "wait" in call else ""
        if call["op"] == "ready":
            return f"GET /readyz {headers}\r\n"
        path = "/v1/accounts/" + call["account"]
        if "query" in call:
            return f"GET {'/v1' if call['op'] == 'events' else path}/{call['op']}?{urlencode(call['query'])} {headers}\r\n"
        if method := dict(freeze="PUT", unfreeze="DELETE").get(call["op"]):
            return f"{method} {path}/freeze {headers}Content-Length: 0\r\n\r\n"
        body = json.dumps({key: call[key] for key in ("units", "timeout_s") if call.get(key) is not None})
        with_body = f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        if kind := dict(buy="purchases", redeem="redemptions", hold="holds", withdraw="withdrawals").get(call["op"]):
            key = f'"{call["id"]}"' if call.get("quoted") else call.get("sent_as", call["id"])
            return f"POST {path}/{kind} {headers}Idempotency-Key: {key}\r\n{with_body}"
        if "at" in call:
            path += f"/holds/{call['at']}/{quote(call['id'], safe='')}"
            return f"GET {path} {headers}\r\n" if call["op"] == "get_hold" else f"POST {path}/{call['op']} {headers}{with_body}"
        key = quote(call.get("sent_as", call["id"]) or "", safe="")
        if call["op"] == "cancel":
            return f"POST {path}/redemptions/{key}/cancel {headers}Content-Length: 0\r\n\r\n"
        if call["op"] == "refund":
            return f"PUT {path}/redemptions/{key}/refund {headers}{with_body}"
        tail = dict(read="", local="?view=local", lookup=f"/redemptions/{key}", lookup_withdrawal=f"/withdrawals/{key}",
                    lookup_purchase=f"/purchases/{key}")[call["op"]]
        return f"GET {path}{tail} {headers}\r\n"

    async def _exchange(self, url, request):
        idle = self.idle.setdefault(url.netloc, [])
        while idle and (idle[-1][0].at_eof() or idle[-1][1].is_closing()):
            idle.pop()[1].close()
        secure = self.tls if url.scheme == "https" else None
        reader, writer = idle.pop() if idle else await asyncio.open_connection(url.hostname, url.port, ssl=secure)
        try:
            writer.write(request.encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            body = await reader.readexactly(int(re.search(rb"content-length: *(\d+)", head)[1]))
        except BaseException:
            writer.close()
            raise
        if b"connection: close" in head:
            writer.close()
        else:
            idle.append((reader, writer))
        return int(head[9:12]), body
