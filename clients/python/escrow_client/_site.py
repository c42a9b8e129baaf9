"""Picks a site's nodes, and retries there until a call is decided or its time is up."""

import random
import threading
import time
from collections import Counter, defaultdict
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass

from ._credit import Credit
from ._merger import MOST_CALLS
from ._node import Members, Node, Request
from ._nodes import Nodes
from ._standings import Standings
from ._tokens import Tokens
from .results import Problem

_TOKEN_REFUSALS = ("unauthenticated", "forbidden")
_OBJECTIONS = (*_TOKEN_REFUSALS, "invalid", "too_large")
"""These are said without a look at the ledger, so they rule out no earlier attempt."""
_NO_CREDIT = Problem("overloaded", "the account's steward is busy, so this call was not sent", steward_busy=True)
_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 1.0
"""It is also what an overloaded node asks for in Retry-After."""


class RetryBudget:
    """A token bucket that holds retries that come to nothing to a tenth of the calls, so that a site can recover."""

    _PER_CALL = 0.1
    _PER_SECOND = 10.0
    _MOST = 100.0
    _MOST_EARNED = float(MOST_CALLS)
    """Verdicts may fill it further, so that a lost batch's rounds grow for as long as the site keeps up."""
    _PER_USEFUL_RETRY = 1.25
    _MOST_USEFUL_RETRIES = 2

    def __init__(self, now: float) -> None:
        self._lock = threading.Lock()
        self._retries = self._MOST
        self._counted = now

    def note_call(self) -> None:
        with self._lock:
            self._add(self._PER_CALL, self._MOST)

    def note_decided_after(self, retries: int) -> None:
        earned = min(retries, self._MOST_USEFUL_RETRIES) * self._PER_USEFUL_RETRY
        with self._lock:
            self._add(earned, self._MOST_EARNED)

    def take(self, now: float) -> bool:
        with self._lock:
            self._add((now - self._counted) * self._PER_SECOND, self._MOST)
            self._counted = now
            if self._retries < 1:
                return False
            self._retries -= 1
            return True

    def _add(self, more: float, most: float) -> None:
        self._retries = max(self._retries, min(most, self._retries + more))


@dataclass
class _Trial:
    """What one call's attempts at a site have come to."""

    request: Request
    verdict: Members | Problem | None = None
    last: Problem | None = None
    """The latest undecided answer."""
    in_doubt: Problem | None = None
    """The answer to an attempt that may have counted."""
    retries: int = 0
    needs_credit: bool = False
    has_second_opinion: bool = False

    def note(self, answer: Members | Problem, nodes: int) -> float:
        """Returns the least pause before its next attempt."""
        if not isinstance(answer, Problem):
            self.verdict = answer
        elif answer.code == "unauthenticated" and not self.has_second_opinion and nodes > 1:
            self.has_second_opinion = True  # That node's clock may be wrong, or its keys old.
        elif answer.code in _OBJECTIONS and self.in_doubt is not None:
            self.verdict = Problem("unavailable", f"{self.in_doubt.detail}; its retry was refused: {answer.detail}")
        elif not answer.undecided:
            self.verdict = answer
        else:
            self.last, self.request = answer, self.request.retried()
            if answer.code == "overloaded":
                return _LONGEST_PAUSE_S
            if nodes:
                self.in_doubt = answer
            return _FIRST_PAUSE_S
        return 0

    def outcome(self) -> Members | Problem:
        for answer in self.verdict, self.in_doubt, self.last:
            if answer is not None:
                return answer
        return _NO_CREDIT if self.needs_credit else Problem("unavailable", "the call's time was up")


class Site:
    def __init__(self, nodes: Nodes, tokens: Tokens) -> None:
        self._nodes = nodes
        self._standings = Standings()
        self._tokens = tokens
        self._budgets: dict[str, RetryBudget] = defaultdict(lambda: RetryBudget(time.monotonic()))
        """By kind, so that calls which wait for a dead site use up no retries of those that need none."""
        self._credit = Credit(time.monotonic())

    def call(self, request: Request, deadline: float) -> Members | Problem:
        return self.call_all([request], deadline, nullcontext())[0]

    def call_all(
        self, requests: list[Request], deadline: float, room: AbstractContextManager[object]
    ) -> list[Members | Problem]:
        """Tries peers in rounds, each of which is one batch. It holds the room during each round."""
        left = trials = [_Trial(request) for request in requests]
        budget = self._budgets[requests[0].kind]
        for _ in trials:
            budget.note_call()
        tried: Counter[Node] = Counter()
        pause_s = _FIRST_PAUSE_S
        while left and time.monotonic() < deadline:
            sent: list[_Trial] = []
            withheld: list[_Trial] = []
            with room:
                if (now := time.monotonic()) >= deadline:
                    break
                for trial in left:
                    (sent if self._admits(trial, budget, now) else withheld).append(trial)
                least_pause_s = self._try(sent, budget, tried, deadline) if sent else _FIRST_PAUSE_S
            before, left = left, withheld + [trial for trial in sent if trial.verdict is None]
            has_earned_more = withheld and len(left) < len(before)  # Verdicts pay for the calls that had to wait.
            if least_pause_s and not has_earned_more:
                pause_s = max(pause_s, least_pause_s)
                time.sleep(max(0, min(pause_s * random.uniform(1, 1.5), deadline - time.monotonic())))
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
        return [trial.outcome() for trial in trials]

    def close(self) -> None:
        for node in self._nodes.all():
            node.close()

    def _admits(self, trial: _Trial, budget: RetryBudget, now: float) -> bool:
        trial.needs_credit = self._credit.is_needed(trial.request, now)
        return self._credit.take() if trial.needs_credit else trial.last is None or budget.take(now)

    def _try(self, trials: list[_Trial], budget: RetryBudget, tried: Counter[Node], deadline: float) -> float:
        """Makes one attempt at each, and returns the least pause before the next."""
        self._nodes.refresh(deadline, is_retry=any(trial.last is not None for trial in trials))
        node = self._standings.pick(nodes, tried) if (nodes := self._nodes.all()) else None
        if node:
            answers = self._attempt(node, [trial.request for trial in trials], deadline)
        else:
            answers = [Problem("unavailable", self._nodes.why_none())] * len(trials)
        now, pause_s = time.monotonic(), 0.0
        for trial, answer in zip(trials, answers):
            self._credit.note(trial.request, answer, now)
            trial.retries += trial.last is not None
            if trial.retries and not (isinstance(answer, Problem) and answer.undecided):
                budget.note_decided_after(trial.retries)
            pause_s = max(pause_s, trial.note(answer, len(nodes)))
        if node and all(trial.verdict is None for trial in trials):
            tried[node] += 1  # One that decides some is kept, or every few rounds would go to a dead one.
        return pause_s

    def _attempt(
        self, node: Node, requests: list[Request], deadline: float, may_renew: bool = True
    ) -> list[Members | Problem]:
        token = self._tokens.current
        sent = node.send(requests, token, deadline)
        self._standings.note(node, sent[-1])
        answers = [Problem("unavailable", str(each)) if isinstance(each, OSError) else each for each in sent]
        codes = {place: answer.code for place, answer in enumerate(answers) if isinstance(answer, Problem)}
        if codes or requests[0].method in ("PUT", "DELETE"):
            for other in set(self._nodes.all()) - {node}:
                other.forget_stamp()  # By it, the next call would seem to have been overtaken by this one.
        refused = [place for place, code in codes.items() if code in _TOKEN_REFUSALS]
        if refused and may_renew and self._tokens.renew(token, deadline):
            again = self._attempt(node, [requests[place] for place in refused], deadline, may_renew=False)
            for place, answer in zip(refused, again):
                answers[place] = answer
        return answers
