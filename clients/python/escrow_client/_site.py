"""Picks a site's nodes, and retries there until a call is decided or its time is up."""

import random
import threading
import time
from collections import Counter
from itertools import compress

from ._credit import Credit
from ._node import Members, Node, Request
from ._nodes import Nodes
from ._standings import Standings
from ._tokens import Tokens
from .results import Problem

_TOKEN_REFUSALS = ("unauthenticated", "forbidden")
_NO_CREDIT = Problem("overloaded", "the account's steward is busy, so this call was not sent", steward_busy=True)
_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 1.0
"""It is also what an overloaded node asks for in Retry-After."""


class RetryBudget:
    """A token bucket that holds retries that come to nothing to a tenth of the calls, so that a site can recover."""

    _PER_CALL = 0.1
    _PER_SECOND = 10.0
    _MOST = 100.0
    _PER_USEFUL_RETRY = 1.25
    _MOST_USEFUL_RETRIES = 2

    def __init__(self, now: float) -> None:
        self._lock = threading.Lock()
        self._retries = self._MOST
        self._counted = now

    def note_call(self) -> None:
        with self._lock:
            self._retries = min(self._MOST, self._retries + self._PER_CALL)

    def note_decided_after(self, retries: int) -> None:
        earned = min(retries, self._MOST_USEFUL_RETRIES) * self._PER_USEFUL_RETRY
        with self._lock:
            self._retries = min(self._MOST, self._retries + earned)

    def take(self, now: float) -> bool:
        with self._lock:
            self._retries = min(self._MOST, self._retries + (now - self._counted) * self._PER_SECOND)
            self._counted = now
            if self._retries < 1:
                return False
            self._retries -= 1
            return True


class Site:
    def __init__(self, nodes: Nodes, tokens: Tokens) -> None:
        self._nodes = nodes
        self._standings = Standings()
        self._tokens = tokens
        self._budget = RetryBudget(time.monotonic())
        self._credit = Credit(time.monotonic())

    def call(self, request: Request, deadline: float) -> Members | Problem:
        self._budget.note_call()
        last: Problem | None = None
        in_doubt: Problem | None = None  # The answer to an attempt that may have counted.
        tried: Counter[Node] = Counter()
        may_seek_second_opinion = True
        needs_credit = False
        retries = 0
        pause_s = _FIRST_PAUSE_S
        while (now := time.monotonic()) < deadline:
            needs_credit = self._credit.is_needed(request, now)
            if self._credit.take() if needs_credit else last is None or self._budget.take(now):
                self._nodes.refresh(deadline, is_retry=last is not None)
                if nodes := self._nodes.all():
                    node = self._standings.pick(nodes, tried)
                    tried[node] += 1
                    answer = self._attempt(node, request, deadline)
                else:
                    answer = Problem("unavailable", self._nodes.why_none())
                self._credit.note(request, answer, time.monotonic())
                retries += last is not None
                if not (isinstance(answer, Problem) and answer.undecided):
                    self._budget.note_decided_after(retries)
                if not isinstance(answer, Problem):
                    return answer
                if answer.code == "unauthenticated" and may_seek_second_opinion and len(nodes) > 1:
                    may_seek_second_opinion = False  # That node's clock may be wrong, or its keys old.
                    continue
                if answer.code in _TOKEN_REFUSALS and in_doubt is not None:
                    return Problem("unavailable", f"{in_doubt.detail}; its retry was refused: {answer.detail}")
                if not answer.undecided:
                    return answer
                last = answer
                request = request.retried()
                if answer.code == "overloaded":
                    pause_s = _LONGEST_PAUSE_S
                elif nodes:
                    in_doubt = answer
            time.sleep(max(0, min(pause_s * random.uniform(1, 1.5), deadline - time.monotonic())))
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
        if in_doubt is not None:
            return in_doubt
        if last is not None:
            return last
        return _NO_CREDIT if needs_credit else Problem("unavailable", "the call's time was up")

    def attempt_all(self, requests: list[Request], deadline: float) -> list[Members | Problem | None]:
        """Makes one attempt at each, in one batch. An answer is None if that attempt cannot have been made."""
        now = time.monotonic()
        admitted = [not self._credit.is_needed(request, now) or self._credit.take() for request in requests]
        sent = list(compress(requests, admitted))
        answers = self._send_all(sent, deadline) if sent else []
        for request, answer in zip(sent, answers):
            self._credit.note(request, answer, time.monotonic())
        in_order = iter(answers)
        return [next(in_order) if was_sent else None for was_sent in admitted]

    def _send_all(self, requests: list[Request], deadline: float) -> list[Members | Problem | None]:
        self._nodes.refresh(deadline, is_retry=False)
        if not (nodes := self._nodes.all()) or time.monotonic() >= deadline:
            return [None] * len(requests)
        node = self._standings.pick(nodes, Counter())
        answers = node.send_all(requests, self._tokens.current, deadline)
        if answers[0] is not None:
            self._standings.note(node, answers[0])
        for other in set(nodes) - {node}:
            other.forget_stamp()
        return [Problem("unavailable", str(each)) if isinstance(each, OSError) else each for each in answers]

    def close(self) -> None:
        for node in self._nodes.all():
            node.close()

    def _attempt(self, node: Node, request: Request, deadline: float, may_renew: bool = True) -> Members | Problem:
        token = self._tokens.current
        answer = node.send(request, token, deadline)
        self._standings.note(node, answer)
        if isinstance(answer, OSError):
            answer = Problem("unavailable", str(answer))
        if isinstance(answer, Problem) or request.method in ("PUT", "DELETE"):
            for other in set(self._nodes.all()) - {node}:
                other.forget_stamp()  # By it, the next call would seem to have been overtaken by this one.
        is_refused = isinstance(answer, Problem) and answer.code in _TOKEN_REFUSALS
        if is_refused and may_renew and self._tokens.renew(token, deadline):
            return self._attempt(node, request, deadline, may_renew=False)
        return answer
