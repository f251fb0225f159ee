"""Paces the retries of new work that was refused as OVERLOADED, which would otherwise multiply the overload."""

import time

_BURST = 32.0
_PER_SECOND = 2.0
_PER_ANSWER = 0.1


class Budget:
    """It has no lock, so a forked child can use it. Threads that race miscount it by a retry or two."""

    def __init__(self) -> None:
        self._left = _BURST
        self._counted_at = time.monotonic()

    def earn(self, *, retried: bool) -> None:
        """Count an answer. A retry that is served costs nothing, so the calls that wait follow once there is room."""
        self._left += _PER_ANSWER + retried

    def take(self) -> bool:
        now = time.monotonic()
        left = min(self._left + _PER_SECOND * (now - self._counted_at), _BURST)
        self._left, self._counted_at = left - (left >= 1), now
        return left >= 1


budget = Budget()
"""The one budget of this process, however many clients it makes."""
