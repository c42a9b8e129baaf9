"""Admits the spending of accounts whose steward is busy. docs/libraries.md states the rule for every language."""

import threading
from collections import OrderedDict

from ._node import Members, Request
from .results import Problem

_SPENDING = ("redeem", "withdraw", "hold")
_SILENT_ON_RIGHTS = ("refund", "balance")
_PER_VERDICT = 1.25
_PER_SECOND = 100.0
_MOST_SAVED = 256.0
_REMEMBERED_S = 5.0


class Credit:
    """Only a node's answers give credits, so such calls go as fast as the site decides them."""

    def __init__(self, now: float) -> None:
        self._lock = threading.Lock()
        self._credits = _MOST_SAVED
        self._counted = now
        self._lacked: OrderedDict[str, tuple[int, float]] = OrderedDict()
        """By account, the oldest first: the least units that were turned away, and when the last call was."""

    def is_needed(self, request: Request, now: float) -> bool:
        call = request.in_batch
        if not self._lacked or call is None or call["op"] not in _SPENDING:
            return False
        with self._lock:
            self._age(now)
            lacked = self._lacked.get(call["account"])
            return lacked is not None and isinstance(call["units"], int) and call["units"] >= lacked[0]

    def take(self) -> bool:
        with self._lock:
            if self._credits < 1:
                return False
            self._credits -= 1
            return True

    def note(self, request: Request, answer: Members | Problem, now: float) -> None:
        call = request.in_batch
        if call is None or call["op"] in _SILENT_ON_RIGHTS:
            return
        account = call["account"]
        with self._lock:
            if not isinstance(answer, Problem):
                self._credits += _PER_VERDICT if self._lacked.pop(account, None) else 0
            elif answer.steward_busy:
                units, _ = self._lacked.pop(account, (call["units"], now))
                self._lacked[account] = min(units, call["units"]), now
            elif answer.code == "cut_off":
                self._lacked.clear()
            elif answer.code == "insufficient" or (account in self._lacked and answer.code != "overloaded"):
                self._credits += 1 if answer.undecided else _PER_VERDICT
            self._age(now)

    def _age(self, now: float) -> None:
        self._credits = min(_MOST_SAVED, self._credits + max(0, now - self._counted) * _PER_SECOND)
        self._counted = max(now, self._counted)
        while self._lacked and now - next(iter(self._lacked.values()))[1] >= _REMEMBERED_S:
            self._lacked.popitem(last=False)
