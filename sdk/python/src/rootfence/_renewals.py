"""Numbers a process's renewals, so that the cluster can ignore one that a later renewal has overtaken."""

import os
import secrets
import threading
import time
from collections.abc import Awaitable, Callable

from ._errors import Error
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


def ordered_renewal(request: Json, send: Callable[[Json], Awaitable[Json]]) -> Callable[[], Awaitable[Json]]:
    """Return the function that makes one attempt of a new renewal."""
    order = _by_process.setdefault(os.getpid(), _Renewals()).next()

    async def attempt() -> Json:
        try:
            return await send({**request, **order})
        except Error as error:
            # A node or an edge from before 0.7.0 refuses the fields, and so has done nothing.
            if error.reason != "INVALID" or '"sender"' not in str(error):
                raise
        return await send(request)

    return attempt
