"""Chooses the sites that a request goes to. docs/libraries.md states the rules for every language."""

import time
from dataclasses import dataclass
from itertools import cycle

from ._node import Members, Request
from ._site import Site
from .results import Problem


@dataclass(frozen=True)
class Router:
    sites: dict[str, Site]
    timeout_s: float
    failover_after_s: float

    def call(self, request: Request) -> Members | Problem:
        deadline = time.monotonic() + self.timeout_s
        home, *others = self.sites.values()
        if request.site is not None or not others:
            return self.sites.get(request.site or "", home).call(request, deadline)
        if request.is_cancel:
            return self._cancel_everywhere(request, deadline)
        for turn, site in enumerate(cycle(self.sites.values())):
            answer = site.call(request, min(deadline, time.monotonic() + self.failover_after_s))
            if not isinstance(answer, Problem):
                return answer
            if not answer.undecided and turn > 0 and request.method != "GET":
                # A refusal covers only its own site's attempts, and an earlier site may have charged the ID.
                return Problem("unavailable", f"one site gave no decision, and another said {answer.code}")
            if not answer.undecided or time.monotonic() >= deadline:
                break
        return answer

    def _cancel_everywhere(self, request: Request, deadline: float) -> Members | Problem:
        """An own ID is cancelled only once every site has said so. Any site's yes ends the call."""
        left = list(self.sites.values())
        while time.monotonic() < deadline:
            site = left.pop(0)
            answer = site.call(request, min(deadline, time.monotonic() + self.failover_after_s))
            if isinstance(answer, Problem) and answer.undecided:
                left.append(site)
            elif isinstance(answer, Problem) or not answer["cancelled"] or not left:
                return answer
        return Problem("unavailable", "some site has yet to cancel this ID; send the cancel again")
