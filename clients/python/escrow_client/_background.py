"""Runs work that may outlast the call which waits for it."""

import contextvars
import threading
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

_MOST_THREADS = 64


def start(name: str, work: Callable[[], T]) -> Future[T]:
    """An executor would not do, since its threads keep the process from exiting."""
    outcome: Future[T] = Future()

    def run() -> None:
        try:
            outcome.set_result(work())
        except BaseException as error:
            outcome.set_exception(error)

    try:
        threading.Thread(target=contextvars.copy_context().run, args=[run], name=name, daemon=True).start()
    except RuntimeError:  # As in an exit handler.
        run()
    return outcome


def map_at_once(work: Callable[[T], R], items: Sequence[T], most_threads: int = _MOST_THREADS) -> list[R]:
    """The results are in order. One item alone needs no other thread."""
    if len(items) == 1:
        return [work(items[0])]
    left, results = deque(enumerate(items)), {}

    def work_off() -> None:
        while True:
            try:
                place, item = left.popleft()
            except IndexError:
                return
            results[place] = work(item)

    for worker in [start("escrow-batch", work_off) for _ in range(min(len(items), most_threads))]:
        worker.result()
    return [results[place] for place in range(len(items))]
