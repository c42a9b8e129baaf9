"""The figures for customers' pages, from an archiver. docs/archive.md describes their members."""

import os
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from urllib.parse import urlencode

from ._node import Members, Node, Request, build
from ._nodes import Nodes
from ._standings import Standings
from ._tokens import Tokens
from ._trust import Trust
from .client import _path
from .results import Problem

_PAUSE_S = 0.2


@dataclass(frozen=True)
class ExpiringPurchase:
    """So many units are `left` of the purchase that has this `ref`."""

    ref: str
    left: int
    expires_at: str


@dataclass(frozen=True)
class Summary:
    """`remaining` includes every event before `as_of`. `behind` tells how far each late site has been read."""

    remaining: int
    as_of: str
    complete: bool
    behind: dict[str, str]
    threshold: int
    purchases: list[ExpiringPurchase]


@dataclass(frozen=True)
class DayUsage:
    """It has a `site` only if that was asked for."""

    day: str
    purchased: int
    redeemed: int
    refunded: int
    withdrawn: int
    site: str | None = None


@dataclass(frozen=True)
class Usage:
    """A day without events has no row."""

    since: str
    until: str
    complete: bool
    usage: list[DayUsage]


@dataclass(frozen=True)
class AccountBalance:
    """What remains in an account, by the archived events."""

    account: str
    remaining: int


@dataclass(frozen=True)
class BalancePage:
    """A page may be empty and still have a `next`. The last page has none."""

    accounts: list[AccountBalance]
    as_of: str
    next: str | None = None


class ArchiveClient:
    """Reads from an archiver, which answers even while sites are down. Share it between threads."""

    def __init__(
        self,
        url: str,
        *,
        token: str | Callable[[], str] = "",
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 10,
    ) -> None:
        """The settings are those of a `Client`."""
        self._addresses = Nodes([Node(url, Trust(ca_file))])
        self._standings = Standings()
        self._tokens = Tokens(token)
        self._timeout_s = timeout_s

    def summary(self, account: str) -> Summary | Problem:
        """What remains in an account, and of each of its purchases that expire."""
        answer = self._get(_path(account, "summary"), {})
        if isinstance(answer, Problem):
            return answer
        return build(Summary, answer | {"purchases": [build(ExpiringPurchase, each) for each in answer["purchases"]]})

    def usage(
        self, account: str, *, since: str | None = None, until: str | None = None, by_site: bool = False
    ) -> Usage | Problem:
        """An account's units by day. The times are midnights by UTC, and by default cover the last 31 days."""
        by = "day,site" if by_site else None
        answer = self._get(_path(account, "usage"), {"since": since, "until": until, "by": by})
        if isinstance(answer, Problem):
            return answer
        return build(Usage, answer | {"usage": [build(DayUsage, each) for each in answer["usage"]]})

    def balances(self, *, below: int | None = None, after: str | None = None) -> BalancePage | Problem:
        """The accounts with fewer units than `below`, in order. Pass a page's `next` as `after`."""
        answer = self._get("/v1/accounts", {"below": below, "from": after})
        if isinstance(answer, Problem):
            return answer
        return build(BalancePage, answer | {"accounts": [build(AccountBalance, each) for each in answer["accounts"]]})

    def _get(self, path: str, parameters: Members) -> Members | Problem:
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        request = Request("GET", f"{path}?{query}" if query else path, slack_s=self._timeout_s)
        deadline = time.monotonic() + self._timeout_s
        has_renewed = False
        tried: Counter[Node] = Counter()
        while True:
            token = self._tokens.current
            answer = self._attempt(request, token, tried, deadline)
            if isinstance(answer, OSError):
                if time.monotonic() + _PAUSE_S >= deadline:
                    return Problem("unavailable", str(answer))
                time.sleep(_PAUSE_S)
                continue
            is_refused = isinstance(answer, Problem) and answer.code in ("unauthenticated", "forbidden")
            if not is_refused or has_renewed or not self._tokens.renew(token, deadline):
                return answer
            has_renewed = True

    def _attempt(
        self, request: Request, token: str, tried: Counter[Node], deadline: float
    ) -> Members | Problem | OSError:
        self._addresses.refresh(deadline, is_retry=bool(tried))
        if not (known := self._addresses.all()):
            return OSError(self._addresses.why_none())
        archiver = self._standings.pick(known, tried)
        tried[archiver] += 1
        [answer] = archiver.send([request], token, deadline)
        self._standings.note(archiver, answer)
        return answer

    def close(self) -> None:
        """Closes the idle connections."""
        for archiver in self._addresses.all():
            archiver.close()

    def __enter__(self) -> "ArchiveClient":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
