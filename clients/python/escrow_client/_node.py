"""One attempt at one node, over a connection that is kept for the next."""

import http.client
import io
import json
import os
import socket
import ssl
import struct
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import fields
from functools import cache
from typing import Any, NamedTuple, TypeVar, cast
from urllib.parse import urlsplit

from . import _background
from ._merger import Merger
from ._trust import Trust
from .results import Problem

Members = dict[str, Any]
T = TypeVar("T")

_RESET_ON_CLOSE = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)
"""After a plain close the kernel goes on sending an attempt that was given up, which could then act."""

_FRESH_S = 0.2
"""An older stamp would cost an attempt too much of its time, and make it seem older than recent refusals."""

_UNMERGED_S = 60
"""A node that has refused a batch may be upgraded meanwhile."""

_AWAITING_OTHER_SITES = ("purchase", "refund", "balance")

_BATCH_PATH = "/v1/batch"

_REFUSALS_OF_A_BATCH = frozenset(range(400, 500)) - {401, 408, 429}
"""These statuses, from a node or a proxy, say nothing of what a call would be told alone."""

_Answer = Members | Problem | OSError


class _BatchRefused(Exception):
    """None of its calls has counted."""


def build(result: type[T], members: Members) -> T:
    """Leaves out the members that a later release has added."""
    return result(**{name: members[name] for name in _names_in(cast(Any, result)) if name in members})


@cache
def _names_in(result: Any) -> list[str]:
    return [field.name for field in fields(result)]


class Request(NamedTuple):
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
    cancel: "Callable[[], Request] | None" = None
    """Makes the request that cancels this one's ID."""
    release: "Release | None" = None
    """Set if this releases a hold that may have moved."""
    in_batch: Members | None = None
    """The same as a call of a batch, if it may be merged with others."""
    is_retry: bool = False
    """Set if an attempt at it has been undecided. The node then lets first attempts go before it."""

    @property
    def attempt_s(self) -> float:
        return self.wait_s + self.slack_s

    @property
    def kind(self) -> str:
        """Calls of one kind wait for the same things."""
        op = self.in_batch["op"] if self.in_batch else "alone"
        return str(op) if op in (*_AWAITING_OTHER_SITES, "alone") else "local"

    @property
    def peers(self) -> object:
        """A batch is answered when its slowest call is, so it has only calls for which this is the same."""
        return self.site, self.kind

    def retried(self) -> "Request":
        return self._replace(is_retry=self.method != "GET")


class Release(NamedTuple):
    hold: Request
    """It has the path and the ID of the request that made the hold."""
    at: Callable[[str], Request]
    """Makes the same release for another site."""


class _BoundedReader(io.RawIOBase):
    """A socket's timeout starts again with each read, so an answer that trickles in would outlast its call."""

    def __init__(self, sock: socket.socket, silence_s: float, deadline: float) -> None:
        self._sock, self._silence_s, self._deadline = sock, silence_s, deadline
        self._file = sock.makefile("rb", buffering=0)  # It keeps the socket open until the answer has been read.

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        if time.monotonic() >= self._deadline:
            raise TimeoutError("timed out")
        self._sock.settimeout(_left_s(self._silence_s, self._deadline))
        return self._file.readinto(buffer)

    def close(self) -> None:
        self._file.close()
        super().close()


class Node:
    def __init__(self, url: str, tls: Trust | None, addresses: tuple[str, ...] = ()) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"a node's address is like https://10.0.0.1:8100, not {url!r}")
        self._url = url
        self._tls = tls if parts.scheme == "https" else None
        self.host = parts.hostname
        self._addresses = addresses or (self.host,)
        self._port = parts.port or (443 if self._tls else 80)
        self._idle: list[http.client.HTTPConnection] = []
        self._pid = os.getpid()
        self._stamp: tuple[str | None, float] | None = None  # With the time when it came. Release 1.0 gives none.
        self._merger: Merger[tuple[Request, float], _Answer | None] = Merger()
        self._merges_from = 0.0

    def at(self, addresses: tuple[str, ...]) -> "Node":
        """The node at some of the addresses of this one's name. Its certificate must still have the name."""
        return Node(self._url, self._tls, addresses)

    def send(self, requests: list[Request], token: str, deadline: float) -> list[_Answer]:
        """Takes peers. An error means that the node gave no answer of its own, so the attempt may have counted."""
        if len(requests) == 1:
            return [self._send_beside_other_threads(requests[0], token, deadline)]
        return self._send_batch(requests, token, deadline) or self._send_each(requests, token, deadline)

    def _send_beside_other_threads(self, request: Request, token: str, deadline: float) -> _Answer:
        def send_group(group: list[tuple[Request, float]]) -> Sequence[_Answer | None]:
            if len(group) == 1:
                return [self._send_alone(request, token, deadline)]
            answers = self._send_batch([each for each, _ in group], token, min(end for _, end in group))
            if answers is None:
                return [None] * len(group)
            return answers

        now, kept = time.monotonic(), self._stamp  # A node that gives no stamps takes no batches either.
        answer = None
        has_time = deadline - now >= request.attempt_s  # Otherwise it would cut the others' short.
        if request.in_batch and kept and kept[0] and now >= self._merges_from and has_time:
            try:
                answer = self._merger.send((token, request.peers), (request, deadline), send_group)
            except InterruptedError as error:
                answer = error
        return self._send_alone(request, token, deadline) if answer is None else answer

    def _send_batch(self, requests: list[Request], token: str, deadline: float) -> list[_Answer] | None:
        """Returns None if they must go alone, and none has counted."""
        if time.monotonic() < self._merges_from or not requests[0].in_batch:
            return None
        calls = [(each.in_batch or {}) | {"retry": True} if each.is_retry else each.in_batch for each in requests]
        batch = Request("POST", _BATCH_PATH, body={"calls": calls}, wait_s=requests[0].wait_s)
        try:
            whole = self._send_alone(batch, token, deadline)
        except _BatchRefused:
            self._merges_from = time.monotonic() + _UNMERGED_S
            return None
        if not isinstance(whole, dict):
            return [whole] * len(requests)
        if len(whole.get("results", ())) != len(requests):
            return [OSError(f"{self._url}: a batch's results, from something other than a node")] * len(requests)
        return [build(Problem, result) if "code" in result else result for result in whole["results"]]

    def _send_each(self, requests: list[Request], token: str, deadline: float) -> list[_Answer]:
        """Once the node has left one unanswered, the rest keep their time for another node."""
        errors: list[OSError] = []

        def send(request: Request) -> _Answer:
            answer = errors[0] if errors else self._send_alone(request, token, deadline)
            if isinstance(answer, OSError):
                errors.append(answer)
            return answer

        return _background.map_at_once(send, requests)

    def _send_alone(self, request: Request, token: str, deadline: float) -> _Answer:
        headers = {"Prefer": f"wait={request.wait_s}", "Content-Type": "application/json", "Escrow-Stamp": "none"}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        if request.is_retry:
            headers["Escrow-Retry"] = "true"
        if request.id is not None:
            headers["Idempotency-Key"] = json.dumps(request.id)  # Quoted, so that an ID may have quotes itself.
        body = None if request.body is None else json.dumps(request.body).encode()
        timeout_s = _left_s(request.attempt_s, deadline)
        connection = self._connection()
        try:
            if self._open(connection, timeout_s, deadline) < timeout_s / 10:  # As when a name's first address is dead.
                self._idle.append(connection)
                return OSError(f"{self._url}: connecting took the whole attempt")
            stamp = None if request.method == "GET" else self._fresh_stamp(connection, timeout_s, deadline)
            left_s = self._open(connection, timeout_s, deadline)
            if stamp:
                headers["Escrow-Stamp"] = f"{stamp}; within={int(1000 * left_s)}"
            connection.request(request.method, request.path, body, headers)
            response, content = _receive(connection, timeout_s, deadline)
            if request.path == _BATCH_PATH and response.status in _REFUSALS_OF_A_BATCH:
                connection.close()
                raise _BatchRefused
            answer = _parse(response.status, content)
            self._keep_stamp(response)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.close()  # The node may have restarted, which breaks them all.
            return OSError(f"{self._url}: {error}")
        self._idle.append(connection)
        return answer

    def forget_stamp(self) -> None:
        self._stamp = None

    def _fresh_stamp(self, connection: http.client.HTTPConnection, timeout_s: float, deadline: float) -> str | None:
        """The node dates a call by its stamp, so an attempt that is given up cannot act when it arrives late."""
        kept = self._stamp
        if kept and time.monotonic() - kept[1] < min(_FRESH_S, timeout_s / 4):
            return kept[0]
        connection.request("GET", "/livez", headers={"Escrow-Stamp": "none"})
        response, _ = _receive(connection, timeout_s, deadline)
        if response.status >= 500:
            raise http.client.HTTPException(f"status {response.status}, when asked for a stamp")
        return self._keep_stamp(response)

    def _keep_stamp(self, response: http.client.HTTPResponse) -> str | None:
        stamp = response.getheader("Escrow-Stamp")
        self._stamp = stamp, time.monotonic()
        return stamp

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
            return http.client.HTTPSConnection(self.host, self._port, context=self._tls.context)
        return http.client.HTTPConnection(self.host, self._port)

    def _open(self, connection: http.client.HTTPConnection, timeout_s: float, deadline: float) -> float:
        """Makes it ready for a request, and returns the time for that. Connecting uses up only the call's time."""
        if not connection.sock:
            connection.sock = self._dial(timeout_s, deadline)
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            if self._tls:
                connection.sock.settimeout(_left_s(timeout_s, deadline))
                connection.sock = self._tls.secure(connection.sock, self.host)
        left_s = _left_s(timeout_s, deadline)
        connection.sock.settimeout(left_s)
        return left_s

    def _dial(self, timeout_s: float, deadline: float) -> socket.socket:
        *others, last = self._addresses
        for address in others:
            with suppress(OSError):
                return socket.create_connection((address, self._port), _left_s(timeout_s, deadline), None)
        return socket.create_connection((last, self._port), _left_s(timeout_s, deadline), None)


def _receive(
    connection: http.client.HTTPConnection, silence_s: float, deadline: float
) -> tuple[http.client.HTTPResponse, bytes]:
    def bounded(sock: socket.socket, method: str) -> http.client.HTTPResponse:
        response = http.client.HTTPResponse(sock, method=method)
        response.fp.close()
        response.fp = io.BufferedReader(_BoundedReader(sock, silence_s, deadline))
        return response

    connection.response_class = cast(Any, bounded)
    with connection.getresponse() as response:
        return response, response.read()


def _left_s(most_s: float, deadline: float) -> float:
    return max(0.001, min(most_s, deadline - time.monotonic()))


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
