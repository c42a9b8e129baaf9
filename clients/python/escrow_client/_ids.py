"""Minted IDs: `req_`, a site's name, `_` and a UUIDv7 (RFC 9562) as 26 digits in base 32."""

import re
import secrets
import time

_DIGITS = "0123456789abcdefghjkmnpqrstvwxyz"
_MINTED = re.compile(f"req_(.+)_([0-7][{_DIGITS}]{{25}})")
_TO_PLAIN_DIGITS = str.maketrans(_DIGITS, "0123456789abcdefghijklmnopqrstuv")
_MARK_MASK = 0xF << 76 | 0b11 << 62
_VERSION_AND_VARIANT = 0x7 << 76 | 0b10 << 62


def mint(site: str) -> str:
    millis = time.time_ns() // 1_000_000
    uuid = millis << 80 | secrets.randbits(80) & ~_MARK_MASK | _VERSION_AND_VARIANT
    return f"req_{site}_" + "".join(_DIGITS[uuid >> shift & 31] for shift in range(125, -1, -5))


def site_of(request_id: str) -> str | None:
    """The site that a minted ID names, or None for a caller's own ID."""
    match = _MINTED.fullmatch(request_id)
    if not match:
        return None
    uuid = int(match[2].translate(_TO_PLAIN_DIGITS), 32)
    return match[1] if uuid & _MARK_MASK == _VERSION_AND_VARIANT else None
