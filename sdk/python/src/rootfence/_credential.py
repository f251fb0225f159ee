"""A client's API key, or the file that has its key or token."""

import contextlib
import os
import re
import time
from pathlib import Path

from ._errors import Error

# How long a key is used before its file is read again.
_FRESH = 1.0


class Credential:
    def __init__(self, key: str, file: str | os.PathLike[str] | None) -> None:
        if not re.fullmatch(r"[!-~]*", key):
            raise Error("INVALID", "the API key has a space, a line break or another stray character; copy it again")
        if key and file is not None:
            raise Error("INVALID", "the client has both a key and a key file; give it one of them")
        self._file = None if file is None else Path(file).absolute()
        self._key = _read(self._file) if self._file else key
        self._read_at = time.monotonic()

    def current(self) -> str:
        if self._file and time.monotonic() - self._read_at >= _FRESH:
            # A file that is being replaced may be missing or empty, and the last key is still good.
            with contextlib.suppress(Error):
                self._key = _read(self._file)
            self._read_at = time.monotonic()
        return self._key


def _read(file: Path) -> str:
    try:
        key = file.read_text(encoding="latin-1").strip()
    except OSError as error:
        raise Error("INVALID", f"the key file cannot be used: {error}") from error
    if not re.fullmatch(r"[!-~]+", key):
        raise Error("INVALID", "the key file cannot be used: it must have one key or token, and nothing else")
    return key
