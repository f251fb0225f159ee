"""Numbers a process's renewals, so that the cluster can ignore one that a later renewal has overtaken."""

import os
import secrets
import threading
import time

from ._messages import Json


class _Renewals:
    def __init__(self) -> None:
        self._sender = secrets.token_urlsafe(16)
        self._sequence = 0
        self._lock = threading.Lock()

    def next(self) -> Json:
        """Follow the clock, so that a process that is restored from a snapshot does not use its numbers again."""
        with self._lock:
            self._sequence = max(self._sequence + 1, time.time_ns() // 1000)
            return {"sender": self._sender, "sequence": str(self._sequence)}


# A forked child is another sender.
_by_process: dict[int, _Renewals] = {}


def ordered_renewal(request: Json) -> Json:
    """Return the request of a new renewal, which each of its attempts sends."""
    return {**request, **_by_process.setdefault(os.getpid(), _Renewals()).next()}
