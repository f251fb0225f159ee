"""What a caller may conclude from a failure, and when to try again."""

import random
import time
from collections.abc import Awaitable, Callable
from typing import Any, Literal, TypeVar

from ._budget import budget
from ._steps import run_blocking, sleep

Kind = Literal["final", "retryable", "unknown"]
T = TypeVar("T")

_RETRYABLE = {"STALE_VIEW", "OVERLOADED", "UNAVAILABLE", "SUSPENDED"}
_FINAL = {
    "REVOKED",
    "KEY_REUSED",
    "INVALID",
    "TOO_LARGE",
    "NOT_FOUND",
    "UNAUTHENTICATED",
    "FORBIDDEN",
    "FORCED",
    "OVERRULED",
    "ANSWER_UNAVAILABLE",
}


def kind_of(reason: str) -> Kind:
    """Classify a reason, such as a Rootfence-Reason header. One that this version does not know concludes nothing."""
    if reason in _FINAL:
        return "final"
    return "retryable" if reason in _RETRYABLE else "unknown"


class Error(Exception):
    """A failed call. Act on its kind, or on its reason, such as "REVOKED"."""

    def __init__(self, reason: str, message: str, details: dict[str, Any] | None = None) -> None:
        super().__init__(reason, message)
        self.reason = reason
        self.message = message
        self.details = details or {}
        """The node's rootfence.v1.Error, as JSON."""

    @property
    def kind(self) -> Kind:
        """final: repeating is of no use. retryable: nothing happened. unknown: ask again with the same key."""
        return kind_of(self.reason)

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"


def is_transient(error: Error) -> bool:
    """Report whether the same call, from the same holder, may succeed soon. A suspension waits for a person."""
    return (error.kind == "retryable" and error.reason != "SUSPENDED") or error.reason == "OUTCOME_UNKNOWN"


def backoff(failures: int) -> float:
    """Return seconds to wait. They stay few through an election, and then grow to one."""
    limit = min(0.004 * (1 << min(failures, 10)), 0.08 + 0.01 * failures, 1.0)
    return random.uniform(limit / 2, limit)


def _backoff_after_overload(failures: int) -> float:
    """No election will end an overload, and retries prolong it, so the wait doubles all the way to two seconds."""
    limit = min(0.016 * (1 << min(failures, 10)), 2.0)
    return random.uniform(limit / 2, limit)


async def retry(
    call: Callable[[], Awaitable[T]],
    seconds: float,
    again: Callable[[Error], bool] = is_transient,
    *,
    new_work: bool = False,
) -> T:
    """Repeat a call while `again` says so. No attempt starts after `seconds`, and none is cut short by them.

    After OVERLOADED, `new_work` also waits for the budget. A settlement or a revoke ends work, and never does.
    """
    deadline = time.monotonic() + seconds
    failures, paced = 0, False

    async def pause(wait: float) -> bool:
        in_time = time.monotonic() + wait <= deadline
        if in_time:
            await sleep(wait)
        return in_time

    while True:
        try:
            answer = await call()
        except Error as error:
            failures += 1
            paced = new_work and error.reason == "OVERLOADED"
            delay = _backoff_after_overload if paced else backoff
            if not again(error) or not await pause(delay(failures)):
                raise
            while paced and not budget.take():
                failures += 1
                if not await pause(delay(failures)):
                    raise
        else:
            if new_work:
                budget.earn(retried=paced)
            return answer


def retry_blocking(
    call: Callable[[], T], seconds: float, again: Callable[[Error], bool] = is_transient, *, new_work: bool = False
) -> T:
    async def attempt() -> T:
        return call()

    return run_blocking(retry(attempt, seconds, again, new_work=new_work))
