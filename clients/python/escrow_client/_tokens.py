"""Bearer tokens, and their renewal."""

import os
import re
import threading
from collections.abc import Callable
from pathlib import Path


def token_file(path: str | os.PathLike[str]) -> Callable[[], str]:
    """A token that is renewed by replacing a file, such as a mounted secret."""
    return lambda: Path(path).read_text(encoding="ascii")


class Tokens:
    def __init__(self, source: str | Callable[[], str]) -> None:
        self._source = source
        self._lock = threading.Lock()
        self.current = self._fetch()

    def renew(self, refused: str) -> bool:
        """Whether there is now another token. Threads that were refused together fetch only one."""
        with self._lock:
            if self.current == refused:
                self.current = self._fetch() or refused  # A file is empty while it is being rewritten.
            return self.current != refused

    def _fetch(self) -> str:
        token = (self._source if isinstance(self._source, str) else self._source()).strip()
        if not re.fullmatch("[!-~]*", token):
            raise ValueError("a token is one line of visible ASCII characters")
        return token
