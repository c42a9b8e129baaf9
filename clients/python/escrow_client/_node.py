"""One attempt at one node, over a connection that is kept for the next."""

import http.client
import json
import os
import ssl
from dataclasses import dataclass, fields
from typing import Any, TypeVar
from urllib.parse import urlsplit

from .results import Problem

Members = dict[str, Any]
T = TypeVar("T")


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
        connection = self._connection(timeout_s)
        try:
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

    def _connection(self, timeout_s: float) -> http.client.HTTPConnection:
        if self._pid != os.getpid():  # After a fork, two processes would read each other's answers.
            self._idle, self._pid = [], os.getpid()
        connection = self._take_idle() or (
            http.client.HTTPSConnection(*self._address, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(*self._address)
        )
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        return connection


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
