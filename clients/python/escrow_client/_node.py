"""One attempt at one node, over a connection that is kept for the next."""

import http.client
import json
import os
import socket
import ssl
import struct
from dataclasses import dataclass, fields
from typing import Any, TypeVar
from urllib.parse import urlsplit

from .results import Problem

Members = dict[str, Any]
T = TypeVar("T")

_RESET_ON_CLOSE = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)
"""After a plain close the kernel goes on sending an attempt that was given up, which could then act."""


def build(result: type[T], members: Members) -> T:
    """Leaves out the members that a later release has added."""
    known: Any = result
    return result(**{field.name: members[field.name] for field in fields(known) if field.name in members})


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    id: str | None = None
    """It goes in the Idempotency-Key header."""
    body: Members | None = None
    site: str | None = None
    """The only site that can decide it, if there is one."""
    wait_s: int = 1
    """For how long a node may work on one attempt."""
    slack_s: float = 0.5
    """For how much longer the node may be silent."""
    is_cancel: bool = False


class Node:
    def __init__(self, url: str, tls: ssl.SSLContext) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"a node's address is like https://10.0.0.1:8100, not {url!r}")
        self._url = url
        self._tls = tls if parts.scheme == "https" else None
        self._address = (parts.hostname, parts.port or (443 if self._tls else 80))
        self._idle: list[http.client.HTTPConnection] = []
        self._pid = os.getpid()

    def send(self, request: Request, token: str, timeout_s: float) -> Members | Problem | OSError:
        """Returns an error if the node gave no answer of its own. The attempt may then have counted."""
        headers = {"Prefer": f"wait={request.wait_s}", "Content-Type": "application/json"}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        if request.id is not None:
            headers["Idempotency-Key"] = json.dumps(request.id)  # Quoted, so that an ID may have quotes itself.
        body = None if request.body is None else json.dumps(request.body).encode()
        connection = self._connection()
        try:
            if not connection.sock:
                connection.timeout = timeout_s
                connection.connect()
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            connection.sock.settimeout(timeout_s)
            connection.request(request.method, request.path, body, headers)
            response = connection.getresponse()
            answer = _parse(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.close()  # The node may have restarted, which breaks them all.
            return OSError(f"{self._url}: {error}")
        self._idle.append(connection)
        return answer

    def close(self) -> None:
        while connection := self._take_idle():
            connection.close()

    def _take_idle(self) -> http.client.HTTPConnection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _connection(self) -> http.client.HTTPConnection:
        if self._pid != os.getpid():  # After a fork, two processes would read each other's answers.
            self._idle, self._pid = [], os.getpid()
        while connection := self._take_idle():
            if connection.sock and _is_open(connection.sock):
                return connection
            connection.close()
        if self._tls:
            return http.client.HTTPSConnection(*self._address, context=self._tls)
        return http.client.HTTPConnection(*self._address)


def _is_open(idle: socket.socket) -> bool:
    """A node closes a connection that has been idle for a minute or two."""
    idle.settimeout(0)
    try:
        idle.recv(1)
    except OSError as error:
        return isinstance(error, (BlockingIOError, ssl.SSLWantReadError))
    return False


def _parse(status: int, body: bytes) -> Members | Problem:
    try:
        members = json.loads(body)
    except ValueError:
        members = None
    if isinstance(members, dict) and status == 200:
        return members
    if isinstance(members, dict) and str(members.get("type")).startswith("urn:escrow:problem:"):
        return build(Problem, members)
    raise http.client.HTTPException(f"status {status}, from something other than a node")
