"""Remembers the carriers that have answered in runs that have not ended, since a resumption may skip their agents."""

import threading

_MAX_RUNS = 1000


class Unfinished:
    """By the id of a run's carrier, the tokens of its descendants that still need their finish."""

    def __init__(self) -> None:
        self._runs: dict[str, set[str]] = {}
        self._lock = threading.Lock()

    def add(self, run: str, token: str) -> None:
        with self._lock:
            self._runs.setdefault(run, set()).add(token)
            if len(self._runs) > _MAX_RUNS:
                del self._runs[next(iter(self._runs))]

    def discard(self, run: str, token: str) -> None:
        with self._lock:
            self._runs.get(run, set()).discard(token)

    def take(self, run: str) -> set[str]:
        with self._lock:
            return self._runs.pop(run, set())
