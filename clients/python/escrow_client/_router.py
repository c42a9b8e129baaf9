"""Chooses the sites that a request goes to. docs/libraries.md states the rules for every language."""

import threading
import time
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from concurrent.futures import as_completed
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import cycle
from typing import TypeVar

from . import _background
from ._merger import MOST_CALLS
from ._node import Members, Release, Request
from ._site import Site
from .results import Problem

_REFUSALS = ("insufficient", "cut_off", "frozen")
"""Each rules out only the attempts at its own site."""

_FINAL_IN_A_BATCH = (*_REFUSALS, "id_reused", "invalid")
"""No other site and no other token can change these, for a job that has not moved."""

_SILENT_ON_EARLIER_ATTEMPTS = ("overloaded", "unauthenticated", "forbidden")
_MOST_THREADS = 64
_MOST_OPEN_BATCHES = 4
"""A node lets about 4,000 of one account's calls wait for a decision."""

T = TypeVar("T")


class MovedJobs:
    """The latest writes that went to another site than the home, and were not refused there."""

    _MOST_KEPT = 100_000

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._oldest_first: OrderedDict[tuple[Site, str, str | None], None] = OrderedDict()

    def add(self, site: Site, request: Request) -> None:
        with self._lock:
            self._oldest_first[site, request.path, request.id] = None
            if len(self._oldest_first) > self._MOST_KEPT:
                self._oldest_first.popitem(last=False)

    def remove(self, site: Site, request: Request) -> None:
        with self._lock:
            self._oldest_first.pop((site, request.path, request.id), None)

    def has(self, site: Site, request: Request) -> bool:
        return (site, request.path, request.id) in self._oldest_first


@dataclass(frozen=True)
class Router:
    sites: dict[str, Site]
    timeout_s: float
    failover_after_s: float
    _moved: MovedJobs = field(default_factory=MovedJobs)

    def call(self, request: Request) -> Members | Problem:
        return self._call(request, time.monotonic() + self.timeout_s)

    def call_all(self, requests: list[Request]) -> list[Members | Problem]:
        """Makes the first attempts in batches. Each call that those leave open goes on by itself."""
        deadline = time.monotonic() + self.timeout_s
        firsts = self._attempt_all(requests, deadline)
        answers = {
            place: first for place, first in firsts.items()
            if isinstance(first, dict) or (first is not None and first.code in _FINAL_IN_A_BATCH)
        }

        def go_on(place: int) -> None:
            answers[place] = self._go_on(requests[place], firsts.get(place), deadline)

        _for_each([place for place in range(len(requests)) if place not in answers], go_on, _MOST_THREADS)
        return [answers[place] for place in range(len(requests))]

    def _attempt_all(self, requests: list[Request], deadline: float) -> dict[int, Members | Problem | None]:
        home = next(iter(self.sites.values()))
        places: dict[tuple[Site, object], list[int]] = defaultdict(list)
        for place, request in enumerate(requests):
            if not self._has_moved(request.release.hold if request.release else request):
                places[self.sites.get(request.site or "", home), request.peers].append(place)
        firsts: dict[int, Members | Problem | None] = {}
        stalled: set[object] = set()  # The rest of those need their time to try other sites.

        def attempt(batch: tuple[tuple[Site, object], int]) -> None:
            group, start = batch
            if group not in stalled:
                chunk = places[group][start:start + MOST_CALLS]
                answers = group[0].attempt_all([requests[place] for place in chunk], deadline)
                firsts.update(zip(chunk, answers))
                if all(isinstance(answer, Problem) and answer.undecided for answer in answers):
                    stalled.add(group)

        # A site gets more than one batch only once it has shown that it decides such calls.
        _for_each([(group, 0) for group in places], attempt, _MOST_OPEN_BATCHES)
        rest = [(group, start) for group, some in places.items() for start in range(MOST_CALLS, len(some), MOST_CALLS)]
        _for_each(rest, attempt, _MOST_OPEN_BATCHES)
        return firsts

    def _has_moved(self, job: Request) -> bool:
        return len(self.sites) > 1 and any(self._moved.has(site, job) for site in self.sites.values())

    def _go_on(self, request: Request, first: Members | Problem | None, deadline: float) -> Members | Problem:
        is_retry = isinstance(first, Problem) and first.undecided
        answer = self._call(request.retried() if is_retry else request, deadline)
        may_have_counted = isinstance(first, Problem) and first.code == "unavailable"
        if may_have_counted and isinstance(answer, Problem) and answer.code in _SILENT_ON_EARLIER_ATTEMPTS:
            return Problem("unavailable", f"its first attempt was undecided, and its retry refused: {answer.detail}")
        return answer

    def _call(self, request: Request, deadline: float) -> Members | Problem:
        home, *others = self.sites.values()
        if request.site is not None or not others:
            answer = self.sites.get(request.site or "", home).call(request, deadline)
            if request.release and others:
                return self._release_elsewhere(answer, request.site, request.release, deadline)
            return answer
        if request.is_cancel:
            return self._cancel_everywhere(request, deadline)[0]
        turns = enumerate(cycle(self.sites.values()))
        while True:
            turn, site = next(turns)
            answer = self._ask(site, request, deadline) if site is home else self._ask_away(site, request, deadline)
            if not isinstance(answer, Problem):
                return answer
            if not answer.undecided or time.monotonic() >= deadline:
                break
        if turn > 0 and request.method != "GET":
            return _still_undecided(answer)
        if answer.code == "cancelled" and request.cancel:
            return self._confirm_cancel(answer, request, request.cancel(), deadline)
        return self._confirm_refusal(answer, request, deadline) if answer.code in _REFUSALS else answer

    def _ask(self, site: Site, request: Request, deadline: float) -> Members | Problem:
        return site.call(request, min(deadline, time.monotonic() + self.failover_after_s))

    def _ask_away(self, site: Site, request: Request, deadline: float) -> Members | Problem:
        if request.method != "GET":
            self._moved.add(site, request)
        answer = self._ask(site, request, deadline)
        if isinstance(answer, Problem) and answer.code in _REFUSALS:
            self._moved.remove(site, request)
        elif request.method != "GET":
            self._moved.add(site, request)  # Another call of the job may have been refused meanwhile.
        return answer

    def _confirm_refusal(self, refusal: Problem, request: Request, deadline: float) -> Members | Problem:
        """The home site's refusal stands once every site that the job was moved to has refused it too."""
        for site in self.sites.values():
            if self._moved.has(site, request):
                answer = self._ask_away(site, request, deadline)
                if not isinstance(answer, Problem) or answer.code == "id_reused":
                    return answer
                if answer.code not in _REFUSALS:
                    return _still_undecided(refusal)
        return refusal

    def _confirm_cancel(
        self, refusal: Problem, request: Request, cancel: Request, deadline: float
    ) -> Members | Problem:
        """The cancel may have come too late at another site, whose yes then stands."""
        answer, site = self._cancel_everywhere(cancel, deadline)
        if isinstance(answer, Problem):
            return _still_undecided(refusal)
        return refusal if answer["cancelled"] else site.call(request, deadline)

    def _cancel_everywhere(self, request: Request, deadline: float) -> tuple[Members | Problem, Site]:
        """An own ID is cancelled only once every site has said so. Any site's yes ends the call."""
        return _ask_all({site: request for site in self.sites.values()}, deadline, _is_cancelled)

    def _release_elsewhere(
        self, answer: Members | Problem, named: str | None, release: Release, deadline: float
    ) -> Members | Problem:
        """A caller whose hold was undecided cannot know which sites have made it."""
        others = {site: release.at(name) for name, site in self.sites.items() if name != named}
        if _is_not_found(answer):
            return _ask_all(others, deadline, _is_not_found)[0]
        if moved := {site: request for site, request in others.items() if self._moved.has(site, release.hold)}:
            _ask_all(moved, min(deadline, time.monotonic() + self.failover_after_s), lambda _: True)
        return answer


def _for_each(items: list[T], action: Callable[[T], None], most_threads: int) -> None:
    left = deque(items)

    def work() -> None:
        with suppress(IndexError):
            while True:
                action(left.popleft())

    for worker in [_background.start("escrow-batch", work) for _ in range(min(len(left), most_threads))]:
        worker.result()


def _ask_all(
    requests: dict[Site, Request], deadline: float, needs_all: Callable[[Members | Problem], bool]
) -> tuple[Members | Problem, Site]:
    """Asks the sites at once, and returns the first decision that needs no other site's word, with its site.

    Failing that, the call is decided only if every site has decided it. The last listed site then speaks for all.
    """
    sites = {
        _background.start("escrow-site", partial(site.call, request, deadline)): site
        for site, request in requests.items()
    }
    undecided = None
    for call in as_completed(sites):
        answer = call.result()
        if isinstance(answer, Problem) and answer.undecided:
            undecided = Problem("unavailable", f"some site gave no decision, so send the call again: {answer.detail}")
        elif not needs_all(answer):
            return answer, sites[call]
    last = list(sites)[-1]
    return last.result() if undecided is None else undecided, sites[last]


def _is_cancelled(answer: Members | Problem) -> bool:
    return not isinstance(answer, Problem) and answer["cancelled"]


def _is_not_found(answer: Members | Problem) -> bool:
    return isinstance(answer, Problem) and answer.code == "not_found"


def _still_undecided(last: Problem) -> Problem:
    """A refusal covers only its own site's attempts, and another site may have charged the ID."""
    return Problem("unavailable", f"one site gave no decision, and another said {last.code}: {last.detail}")
