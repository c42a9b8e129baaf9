"""Remembers how a site's nodes have fared, and picks the next to try."""

import random
import time
from collections import Counter
from dataclasses import dataclass
from weakref import WeakKeyDictionary

from ._node import Members, Node
from .results import Problem

_AVOID_S = 10.0


@dataclass
class _Standing:
    avoided_until: float = 0.0
    silent_until: float = 0.0
    misses: int = 0
    """The attempts that it has left unanswered since its last answer."""


class Standings:
    def __init__(self) -> None:
        self._by_node: WeakKeyDictionary[Node, _Standing] = WeakKeyDictionary()

    def note(self, node: Node, answer: Members | Problem | OSError) -> None:
        standing, until = self._of(node), time.monotonic() + _AVOID_S
        if isinstance(answer, OSError):
            standing.misses += 1
            standing.silent_until = standing.avoided_until = until
        else:
            standing.misses = 0
            if isinstance(answer, Problem) and (answer.undecided or answer.code == "unauthenticated"):
                standing.avoided_until = until

    def pick(self, nodes: list[Node], tried: Counter[Node]) -> Node:
        """Of the nodes that a call has tried least, any that has not failed lately, or else the one that failed
        longest ago. Silent ones come last, since a healthy node too says `unavailable` to some calls. Among
        those, the fewest misses win, since a healthy node too misses an attempt that a deadline cuts short.
        """
        now = time.monotonic()

        def rank(node: Node) -> tuple[float, ...]:
            standing = self._of(node)
            silence = 1 + standing.misses if standing.silent_until > now else 0
            return tried[node], silence, max(standing.avoided_until, now), random.random()

        return min(nodes, key=rank)

    def _of(self, node: Node) -> _Standing:
        return self._by_node.get(node) or self._by_node.setdefault(node, _Standing())
