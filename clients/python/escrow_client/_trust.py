"""Whom a client trusts. docs/security.md states the rule for every language."""

import base64
import os
import re
import socket
import ssl
from functools import lru_cache
from pathlib import Path
from typing import Any

_CERTIFICATE = re.compile(b"-----BEGIN CERTIFICATE-----([^-]*)-----END CERTIFICATE-----")
_FIELDS_BEFORE_THE_KEY = 6
"""The version, serial number, signature's algorithm, issuer, validity and subject: RFC 5280, section 4.1."""


class Trust:
    def __init__(self, ca_file: str | os.PathLike[str] | None) -> None:
        self.context = ssl.create_default_context(cafile=ca_file)
        self._list = None if ca_file is None else Path(ca_file).absolute().with_name("nodes.pem")

    def secure(self, sock: socket.socket, host: str) -> ssl.SSLSocket:
        """The authority still vouches for a revoked node, so a node needs a listed key. A proxy names no node."""
        secured = self.context.wrap_socket(sock, server_hostname=host)
        try:
            if self._list and self._list.exists() and _names_a_node(secured.getpeercert() or {}):
                if _key_of(secured.getpeercert(binary_form=True) or b"") not in _keys_in(self._list.read_bytes()):
                    raise ssl.SSLError(f"its key is not in {self._list}")
        except (OSError, ValueError, IndexError) as error:
            secured.close()
            raise OSError(f"it is not trusted: {error}") from error
        return secured


def _names_a_node(certificate: dict[str, Any]) -> bool:
    return any(str(name).startswith("spiffe://escrow/") for _, name in certificate.get("subjectAltName", ()))


@lru_cache(maxsize=4)
def _keys_in(pem: bytes) -> frozenset[bytes]:
    return frozenset(_key_of(base64.b64decode(body)) for body in _CERTIFICATE.findall(pem))


def _key_of(certificate: bytes) -> bytes:
    """The standard library does not give a certificate's key, so this steps over the fields before it."""
    signed, _ = _split(_split(certificate)[0])
    for _field in range(_FIELDS_BEFORE_THE_KEY):
        _, signed = _split(signed)
    return _split(signed)[0]


def _split(der: bytes) -> tuple[bytes, bytes]:
    """The content of the first value, and all that follows it."""
    start, length = 2, der[1]
    if length & 0x80:
        start += length & 0x7F
        length = int.from_bytes(der[2:start], "big")
    return der[start:start + length], der[start + length:]
