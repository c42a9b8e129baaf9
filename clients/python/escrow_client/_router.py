"""Chooses the sites that a request goes to. docs/libraries.md states the rules for every language."""

import threading
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from concurrent.futures import as_completed
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from functools import partial
from itertools import cycle, islice

from . import _background
from ._merger import MOST_CALLS
from ._node import Members, Release, Request
from ._site import Site
from .results import Problem

_REFUSALS = ("insufficient", "cut_off", "frozen")
"""Each rules out only the attempts at its own site."""

_MOST_OPEN_BATCHES = 4
"""A node lets about 4,000 of one account's calls wait for a decision."""

_Room = AbstractContextManager[object]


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
        start = time.monotonic()
        if request.is_cancel and request.site is None and len(self.sites) > 1:
            return self._cancel_everywhere(request, start + self.timeout_s)[0]
        return self._call_peers([request], start, nullcontext())[0]

    def call_all(self, requests: list[Request]) -> list[Members | Problem]:
        """All of them begin now, so each site's turn ends for all at once."""
        start = time.monotonic()
        by_peers: dict[object, list[int]] = defaultdict(list)
        for place, request in enumerate(requests):
            by_peers[request.peers].append(place)
        batches: list[tuple[list[int], _Room]] = []
        for places in by_peers.values():
            room = threading.Semaphore(_MOST_OPEN_BATCHES)
            batches += [(places[first:first + MOST_CALLS], room) for first in range(0, len(places), MOST_CALLS)]
        answers: dict[int, Members | Problem] = {}

        def call_batch(batch: tuple[list[int], _Room]) -> None:
            places, room = batch
            answers.update(zip(places, self._call_peers([requests[place] for place in places], start, room)))

        _background.map_at_once(call_batch, batches, most_threads=len(batches))
        return [answers[place] for place in range(len(requests))]

    def _call_peers(self, requests: list[Request], start: float, room: _Room) -> list[Members | Problem]:
        home, *others = self.sites.values()
        named, deadline = requests[0].site, start + self.timeout_s
        may_move = named is None and bool(others)
        turn_end = min(deadline, start + self.failover_after_s) if may_move else deadline
        answers = self.sites.get(named or "", home).call_all(requests, turn_end, room)
        if not others:
            return answers

        def move(places: list[int]) -> None:
            for place, answer in zip(places, self._fail_over([requests[place] for place in places], deadline, room)):
                answers[place] = answer

        def confirm(place: int) -> None:
            request, answer = requests[place], answers[place]
            if request.release:
                answers[place] = self._release_elsewhere(answer, named, request.release, deadline)
            elif may_move and isinstance(answer, Problem):
                answers[place] = self._confirm(answer, request, deadline)

        has_next_turn = may_move and time.monotonic() < deadline
        moving: list[int] = []
        steps: list[Callable[[], None]] = []
        for place, answer in enumerate(answers):
            if has_next_turn and _is_undecided(answer):
                moving.append(place)
            elif isinstance(answer, Problem) or requests[place].release:
                steps.append(partial(confirm, place))
        if moving:
            steps.insert(0, partial(move, moving))
        _background.map_at_once(_take, steps)
        return answers

    def _fail_over(self, requests: list[Request], deadline: float, room: _Room) -> list[Members | Problem]:
        """Gives each site its turn, from the second on."""
        answers: dict[int, Members | Problem] = {}
        left = list(range(len(requests)))
        for site in islice(cycle(self.sites.values()), 1, None):
            answers.update(zip(left, self._give_turn(site, [requests[place] for place in left], deadline, room)))
            left = [place for place in left if _is_undecided(answers[place])]
            if not left or time.monotonic() >= deadline:
                break
        return [
            _still_undecided(answer) if isinstance(answer, Problem) and request.method != "GET" else answer
            for request, answer in zip(requests, answers.values())
        ]

    def _give_turn(self, site: Site, requests: list[Request], deadline: float, room: _Room) -> list[Members | Problem]:
        is_away = site is not next(iter(self.sites.values()))
        moves = requests if is_away and requests[0].method != "GET" else []
        for request in moves:
            self._moved.add(site, request)
        answers = site.call_all(requests, min(deadline, time.monotonic() + self.failover_after_s), room)
        for request, answer in zip(moves, answers):
            if isinstance(answer, Problem) and answer.code in _REFUSALS:
                self._moved.remove(site, request)
            else:
                self._moved.add(site, request)  # Another call of the job may have been refused meanwhile.
        return answers

    def _confirm(self, refusal: Problem, request: Request, deadline: float) -> Members | Problem:
        """Takes the home site's problem, which may not be the last word."""
        if refusal.code == "cancelled" and request.cancel:
            return self._confirm_cancel(refusal, request, request.cancel(), deadline)
        return self._confirm_refusal(refusal, request, deadline) if refusal.code in _REFUSALS else refusal

    def _confirm_refusal(self, refusal: Problem, request: Request, deadline: float) -> Members | Problem:
        """The home site's refusal stands once every site that the job was moved to has refused it too."""
        for site in self.sites.values():
            if self._moved.has(site, request):
                answer = self._give_turn(site, [request], deadline, nullcontext())[0]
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


def _take(step: Callable[[], None]) -> None:
    step()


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


def _is_undecided(answer: Members | Problem) -> bool:
    return isinstance(answer, Problem) and answer.undecided


def _is_cancelled(answer: Members | Problem) -> bool:
    return not isinstance(answer, Problem) and answer["cancelled"]


def _is_not_found(answer: Members | Problem) -> bool:
    return isinstance(answer, Problem) and answer.code == "not_found"


def _still_undecided(last: Problem) -> Problem:
    """A refusal covers only its own site's attempts, and another site may have charged the ID."""
    return Problem("unavailable", f"one site gave no decision, and another said {last.code}: {last.detail}")
