"""The calls."""

import json
import os
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import compress
from typing import Any
from urllib.parse import quote, urlencode

from . import _ids
from ._node import Members, Node, Release, Request, T, build
from ._nodes import Nodes
from ._router import Router
from ._site import Site
from ._tokens import Tokens
from ._trust import Trust
from .results import (
    AccountPage,
    Balance,
    Cancellation,
    Event,
    EventPage,
    Freeze,
    Hold,
    LocalBalance,
    PartialBalance,
    Problem,
    Refund,
    Threshold,
    Yes,
)

_VALID_ID = re.compile("[!-~]{1,255}")
_NEEDS_NO_QUOTING = re.compile("[A-Za-z0-9_.~-]*")
_MOST_EXACT = 2**53
_INVALID_ID = Problem("invalid", "a request ID is 1 to 255 visible ASCII characters")


class Client:
    """A caller's way into a cluster. Make one for the process, and share it between threads.

    A call blocks, and is retried with the same ID until it is decided or its time is up. A refusal or
    a failure of the network is returned as a `Problem`. If that is `undecided`, the call may have
    counted: keep the ID, and send it again.
    """

    def __init__(
        self,
        sites: Mapping[str, Sequence[str]],
        *,
        token: str | Callable[[], str] = "",
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 10,
        failover_after_s: float = 4,
    ) -> None:
        """
        :param sites: the URLs of some or all nodes of each site. The first site is the home site
        :param token: a bearer token, or a function that is asked for one now and whenever a node refuses the last
        :param ca_file: the authorities to trust for https, in place of the system's. If a nodes.pem lies beside
            it, each new connection to a node also needs a key that is listed there
        :param timeout_s: how long a call may take, retries included
        :param failover_after_s: how long each site gets to decide a call that the next could decide too
        """
        if not sites or not all(sites.values()):
            raise ValueError("give at least one site, and at least one node's URL for each")
        tls = Trust(ca_file)
        tokens = Tokens(token)
        self._home = next(iter(sites))
        self._parts = 1  # Until a read of the feed shows otherwise.
        by_name = {name: Site(Nodes([Node(url, tls) for url in urls]), tokens) for name, urls in sites.items()}
        self._router = Router(by_name, timeout_s, failover_after_s)

    def new_id(self) -> str:
        """Mints an ID that only the home site decides. Store it with the job before you send it."""
        return _ids.mint(self._home)

    def purchase(self, account: str, id: str, units: int, expires_at: str | None = None) -> Yes | Problem:
        """Adds units to an account. The first purchase opens it. `expires_at` is an RFC 3339 time."""
        return self._call(Yes, _purchase(account, id, units, expires_at))

    def set_threshold(self, account: str, units: int) -> Threshold | Problem:
        """Asks for an alert from the archiver when fewer than so many units remain. 0 ends that."""
        return self._call(Threshold, Request("PUT", _path(account, "threshold"), body={"units": units}))

    def redeem(self, account: str, id: str, units: int) -> Yes | Problem:
        """Spends all of the units or none."""
        return self._call(Yes, _redeem(account, id, units))

    def batch(
        self, calls: Iterable[Mapping[str, Any]]
    ) -> list[Yes | Hold | Refund | Balance | PartialBalance | Problem]:
        """Makes many calls in few requests, and in no particular order. Each is decided and retried by itself.

        A call is like `{"op": "hold", "account": "acme", "id": "job-7", "units": 10}`. Its `op` is `redeem`,
        `withdraw`, `purchase`, `hold`, `capture`, `extend`, `release`, `refund` or `balance`, and the rest are that
        method's arguments. The results are in the calls' order, and the timeout applies to all of them together.
        """
        calls = list(calls)
        if unknown := {call["op"] for call in calls} - _OPS.keys():
            raise ValueError(f"a batch takes no op {unknown.pop()!r}")
        ops = [_OPS[call["op"]] for call in calls]
        requests = [make(**{name: call[name] for name in call if name != "op"}) for call, (_, make) in zip(calls, ops)]
        are_valid = [_has_valid_id(request) for request in requests]
        answers = iter(self._router.call_all(list(compress(requests, are_valid))))
        results: list[Any] = []
        for is_valid, (read, _) in zip(are_valid, ops):
            answer = next(answers) if is_valid else _INVALID_ID
            results.append(answer if isinstance(answer, Problem) else read(answer))
        return results

    def lookup(self, account: str, id: str) -> Yes | Problem:
        """Finds a redemption's charge, or says `not_found`."""
        return self._call(Yes, _keyed("GET", _path(account, "redemptions"), id))

    def cancel(self, account: str, id: str) -> Cancellation | Problem:
        """Ends an undecided redemption, unless it has had a yes. An own ID is cancelled at every listed site."""
        return self._call(Cancellation, _cancel(account, id))

    def hold(self, account: str, id: str, units: int, timeout_s: int = 3600) -> Hold | Problem:
        """Reserves units for a job whose cost is not yet known. Start the job only if the state is `open`."""
        return self._call(Hold, _hold(account, id, units, timeout_s))

    def capture(self, account: str, site: str, id: str, units: int) -> Hold | Problem:
        """Redeems some of a hold's units under its ID, and frees the rest."""
        return self._call(Hold, _capture(account, site, id, units))

    def release(self, account: str, site: str, id: str) -> Hold | Problem:
        """Frees all of a hold's units. If that site has no hold under an own ID, every listed site is asked."""
        return self._call(Hold, _release(account, site, id))

    def extend(self, account: str, site: str, id: str, timeout_s: int) -> Hold | Problem:
        """Keeps a hold open for at least so long from now."""
        return self._call(Hold, _extend(account, site, id, timeout_s))

    def get_hold(self, account: str, site: str, id: str) -> Hold | Problem:
        return self._call(Hold, Request("GET", _path(account, "holds", site, id), site=site))

    def refund(self, account: str, id: str, total_units: int) -> Refund | Problem:
        """Gives back units of a redemption or a capture, until so many have been in all."""
        return self._call(Refund, _refund(account, id, total_units))

    def withdraw(self, account: str, id: str, units: int) -> Yes | Problem:
        """Takes all of the units or none out of an account, even a frozen one."""
        return self._call(Yes, _withdraw(account, id, units))

    def lookup_withdrawal(self, account: str, id: str) -> Yes | Problem:
        return self._call(Yes, _keyed("GET", _path(account, "withdrawals"), id))

    def lookup_purchase(self, account: str, id: str) -> Yes | Problem:
        return self._call(Yes, _keyed("GET", _path(account, "purchases"), id))

    def freeze(self, account: str) -> Freeze | Problem:
        """Has every site in reach refuse new redemptions and holds. Repeat it until it is complete."""
        return self._call(Freeze, Request("PUT", _path(account, "freeze"), wait_s=2))

    def unfreeze(self, account: str) -> Freeze | Problem:
        return self._call(Freeze, Request("DELETE", _path(account, "freeze"), wait_s=2))

    def balance(self, account: str) -> Balance | PartialBalance | Problem:
        """Asks every site, so it is far slower than a redemption."""
        answer = self._router.call(_balance(account))
        return answer if isinstance(answer, Problem) else _read_balance(answer)

    def local_balance(self, account: str) -> LocalBalance | Problem:
        """The home site's share of the account."""
        return self._call(LocalBalance, Request("GET", _path(account) + "?view=local", site=self._home))

    def events(
        self, site: str, after: int | str | None = None, *, account: str | None = None, limit: int | None = None
    ) -> EventPage | Problem:
        """
        Reads one site's events, from its oldest by default. It waits up to a second for an event.

        In a divided cluster it reads every part's feed, `limit` applies to each, and `next` is a text.
        """
        query: Members = {"account": account, "limit": limit}
        if self._parts == 1:
            answer = self._read_at(site, "/v1/events", {"after": after} | query)
            if not isinstance(answer, Problem):
                return build(EventPage, answer | {"events": [build(Event, event) for event in answer["events"]]})
            status = self._read_at(site, "/v1/status", {}) if answer.code == "invalid" else answer
            if isinstance(status, Problem):
                return status
            if "parts" not in status:
                return answer
            self._parts = status["parts"]
        return self._events_of_parts(site, after, query)

    def _events_of_parts(self, site: str, after: int | str | None, query: Members) -> EventPage | Problem:
        is_one_number = after in (None, 0, "0")
        if not (is_one_number or isinstance(after, str)):  # As a number, 17.40 has become 17.4, or 17.400.
            return Problem("invalid", "a divided cluster's cursor is a text; keep it as one")
        seqs: list[int | str | None] = [after] * self._parts if is_one_number else [*str(after).split(".")]
        if len(seqs) != self._parts:
            return Problem("invalid", "after must be 0, or the next of an earlier page")
        pages: list[Members] = []
        gone: Problem | None = None
        for part, seq in enumerate(seqs):
            waits = part == len(seqs) - 1 and gone is None and not any(page["events"] or page["more"] for page in pages)
            answer = self._read_at(site, "/v1/events", {"part": part, "after": seq} | query, wait_s=int(waits))
            if not isinstance(answer, Problem):
                pages.append(answer)
            elif answer.code == "expired":
                gone, seqs[part] = answer, answer.oldest
            else:
                return answer
        if gone is not None:
            return replace(gone, oldest=".".join(map(str, seqs)))
        return EventPage(
            [build(Event, event) for page in pages for event in page["events"]],
            ".".join(str(page["next"]) for page in pages),
            any(page["more"] for page in pages),
            min(page["through"] for page in pages),
        )

    def accounts(self, site: str, start: int | None = None) -> AccountPage | Problem:
        """Lists the accounts that one site knows, from the last page's `next`. Ask every site to find them all."""
        answer = self._read_at(site, "/v1/accounts", {"from": start})
        return answer if isinstance(answer, Problem) else build(AccountPage, answer)

    def close(self) -> None:
        """Closes the idle connections."""
        for site in self._router.sites.values():
            site.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _read_at(self, site: str, path: str, parameters: Members, wait_s: int = 1) -> Members | Problem:
        if site not in self._router.sites:
            return Problem("invalid", f"this client was given no nodes of {site!r}")
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        # A node whose site has no leader waits two seconds for one, and then answers by itself.
        target = f"{path}?{query}" if query else path
        return self._router.call(Request("GET", target, site=site, wait_s=wait_s, slack_s=3.5 - wait_s))

    def _call(self, result: type[T], request: Request) -> T | Problem:
        answer = self._router.call(request) if _has_valid_id(request) else _INVALID_ID
        return answer if isinstance(answer, Problem) else build(result, answer)


def _has_valid_id(request: Request) -> bool:
    return request.id is None or _VALID_ID.fullmatch(request.id) is not None


def _purchase(account: str, id: str, units: int, expires_at: str | None = None) -> Request:
    body: Members = {"units": units} if expires_at is None else {"units": units, "expires_at": expires_at}
    return _write("purchase", account, "purchases", id, body)


def _redeem(account: str, id: str, units: int) -> Request:
    return _write("redeem", account, "redemptions", id, {"units": units}, partial(_cancel, account, id))


def _withdraw(account: str, id: str, units: int) -> Request:
    return _write("withdraw", account, "withdrawals", id, {"units": units})


def _hold(account: str, id: str, units: int, timeout_s: int = 3600) -> Request:
    body = {"units": units, "timeout_s": timeout_s}
    return _write("hold", account, "holds", id, body, partial(_cancel, account, id))


def _capture(account: str, site: str, id: str, units: int) -> Request:
    return _change_hold(account, site, id, "capture", {"units": units})


def _extend(account: str, site: str, id: str, timeout_s: int) -> Request:
    return _change_hold(account, site, id, "extend", {"timeout_s": timeout_s})


def _release(account: str, site: str, id: str) -> Request:
    def at(site: str) -> Request:
        return _change_hold(account, site, id, "release", None)

    moved = None if _ids.site_of(id) else Release(_keyed("POST", _path(account, "holds"), id), at)
    return at(site)._replace(release=moved)


def _refund(account: str, id: str, total_units: int) -> Request:
    path, body = _path(account, "redemptions", id, "refund"), {"units": total_units}
    in_batch = _if_plain({"op": "refund", "account": account, "id": id} | body)
    return Request("PUT", path, id, body, _ids.site_of(id), wait_s=2, in_batch=in_batch)


def _balance(account: str) -> Request:
    return Request("GET", _path(account), wait_s=2, in_batch=_if_plain({"op": "balance", "account": account}))


def _read_balance(answer: Members) -> Balance | PartialBalance:
    return build(Balance, answer) if answer["complete"] else build(PartialBalance, answer)


_OPS: dict[str, tuple[Callable[[Members], object], Callable[..., Request]]] = {
    "purchase": (partial(build, Yes), _purchase),
    "redeem": (partial(build, Yes), _redeem),
    "withdraw": (partial(build, Yes), _withdraw),
    "hold": (partial(build, Hold), _hold),
    "capture": (partial(build, Hold), _capture),
    "extend": (partial(build, Hold), _extend),
    "release": (partial(build, Hold), _release),
    "refund": (partial(build, Refund), _refund),
    "balance": (_read_balance, _balance),
}


def _keyed(method: str, path: str, id: str, body: Members | None = None) -> Request:
    return Request(method, path, id, body, _ids.site_of(id))


def _write(
    op: str, account: str, kind: str, id: str, body: Members, cancel: Callable[[], Request] | None = None
) -> Request:
    in_batch = _if_plain({"op": op, "account": account, "id": id} | body)
    return Request("POST", _path(account, kind), id, body, _ids.site_of(id), cancel=cancel, in_batch=in_batch)


def _change_hold(account: str, site: str, id: str, op: str, body: Members | None) -> Request:
    in_batch = _if_plain({"op": op, "account": account, "site": site, "id": id} | (body or {}))
    return Request("POST", _path(account, "holds", site, id, op), body=body, site=site, in_batch=in_batch)


def _if_plain(call: Members) -> Members | None:
    """Any other call goes alone, since it could spoil a batch. One that JSON cannot hold raises before any is sent."""
    for value in call.values():
        if isinstance(value, str):
            is_plain = len(value) <= 255 and value.isascii()
        else:
            is_plain = value is None or (isinstance(value, (int, float)) and abs(value) <= _MOST_EXACT)
        if not is_plain:
            json.dumps(call)
            return None
    return call


def _cancel(account: str, id: str) -> Request:
    return Request("POST", _path(account, "redemptions", id, "cancel"), id, site=_ids.site_of(id), is_cancel=True)


def _path(account: str, *rest: str) -> str:
    segments = account, *rest
    is_plain = _NEEDS_NO_QUOTING.fullmatch("".join(segments))  # Quoting would be a third of a batched call's cost.
    return "/v1/accounts/" + "/".join(segments if is_plain else [quote(segment, safe="") for segment in segments])
