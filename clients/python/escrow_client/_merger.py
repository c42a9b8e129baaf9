"""Lets the attempts that many threads make at once share a request."""

import os
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Generic, TypeVar

A = TypeVar("A")
R = TypeVar("R")

MOST_CALLS = 1_000

_MOST_ALONE = 8
"""A batch is answered when its slowest call is, so a few calls are better off alone."""

_GATHERING_S = 0.002


class Merger(Generic[A, R]):
    def __init__(self) -> None:
        self._start()

    def _start(self) -> None:
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._under_way = 0
        self._gathering: dict[object, tuple[list[A], Future[Sequence[R]]]] = {}

    def send(self, kind: object, attempt: A, send_all: Callable[[list[A]], Sequence[R]]) -> R:
        """The first thread of a group sends it, and the others wait for that. Only attempts of one kind are merged."""
        if self._pid != os.getpid():  # After a fork, the other threads are gone.
            self._start()
        with self._lock:
            self._under_way += 1
            group = self._gathering.get(kind)
            if group is None or len(group[0]) == MOST_CALLS:
                group = [], Future()
            gathers = self._under_way > _MOST_ALONE and not group[0]
            if gathers:
                self._gathering[kind] = group
            attempts, outcome = group
            place = len(attempts)
            attempts.append(attempt)
        try:
            if place == 0:
                self._lead(kind, attempts, outcome, send_all, gathers)
            return outcome.result()[place]
        finally:
            with self._lock:
                self._under_way -= 1

    def _lead(
        self, kind: object, attempts: list[A], outcome: Future[Sequence[R]],
        send_all: Callable[[list[A]], Sequence[R]], gathers: bool,
    ) -> None:
        try:
            try:
                if gathers:
                    time.sleep(_GATHERING_S)
            finally:
                with self._lock:
                    if kind in self._gathering and self._gathering[kind][1] is outcome:
                        del self._gathering[kind]
            outcome.set_result(send_all(attempts))
        except BaseException as error:  # As when this thread is interrupted. The others must not wait for ever.
            outcome.set_exception(InterruptedError(f"the thread that was sending it ended with {error!r}"))
            raise
