"""Finds the nodes that a site's URLs stand for.

A name may have several, and a paused one still accepts connections, so dialling by name would never get past it.
"""

import ipaddress
import math
import socket
import threading
import time

from ._node import Node

_LOOK_UP_EVERY_S = 5.0
_PATIENCE_S = 0.05
"""A cut may take the name server with it, so a call waits no longer than this for a lookup."""


class _Name:
    """One listed URL."""

    def __init__(self, listed: Node) -> None:
        self.by_address = {listed.host: listed}
        self._listed = listed
        self._look_up_at = math.inf if _is_address(listed.host) else -math.inf
        self._lookup: threading.Thread | None = None

    def start_lookup(self, now: float) -> threading.Thread | None:
        """It starts none unless one is due."""
        if now < self._look_up_at or (self._lookup and self._lookup.is_alive()):
            return None
        self._look_up_at = now + _LOOK_UP_EVERY_S
        self._lookup = lookup = threading.Thread(target=self._look_up, name="escrow-lookup", daemon=True)
        try:
            lookup.start()
        except RuntimeError:  # As in an exit handler.
            return None
        return lookup

    def _look_up(self) -> None:
        """A name with one address, or one in each family, is one node. If the lookup fails, the last addresses stay."""
        try:
            found = socket.getaddrinfo(self._listed.host, None, type=socket.SOCK_STREAM)
        except OSError:
            return
        families = {str(address[0]): family for family, _, _, _, address in found}
        dialled = list(families) if len(families) > len(set(families.values())) else [self._listed.host]
        last = self.by_address
        self.by_address = {address: last.get(address) or self._listed.at(address) for address in dialled}
        for address in last.keys() - dialled:
            last[address].close()


class Nodes:
    def __init__(self, listed: list[Node]) -> None:
        self._names = [_Name(node) for node in listed]

    def all(self) -> list[Node]:
        return [node for name in self._names for node in name.by_address.values()]

    def refresh(self, deadline: float) -> None:
        now = time.monotonic()
        until = now + min(_PATIENCE_S, (deadline - now) / 4)
        for lookup in [name.start_lookup(now) for name in self._names]:
            if lookup:
                lookup.join(until - time.monotonic())


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
