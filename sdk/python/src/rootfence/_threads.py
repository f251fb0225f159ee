"""Runs blocking calls for asyncio. Each has a thread of its own, so calls that wait never hold up a revoke."""

import asyncio
import contextvars
import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, Future
from typing import TypeVar

T = TypeVar("T")
_abandoned: contextvars.ContextVar[threading.Event] = contextvars.ContextVar("rootfence_abandoned")


def started(call: Callable[[], T]) -> Future[T]:
    """Begin the call in a thread that does not keep the process alive."""
    future: Future[T] = Future()

    def run() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(call())
            except BaseException as error:
                future.set_exception(error)

    threading.Thread(target=contextvars.copy_context().run, args=(run,), name="rootfence", daemon=True).start()
    return future


async def in_thread(call: Callable[[], T]) -> T:
    """If the task is cancelled, the call goes on until it ends or comes to a `pause`."""
    abandoned = threading.Event()

    def run() -> T:
        _abandoned.set(abandoned)
        return call()

    try:
        return await asyncio.wrap_future(started(run))
    finally:
        abandoned.set()


def pause(seconds: float) -> None:
    """Sleep, and raise if the task that waited for this thread has been cancelled."""
    if _abandoned.get(threading.Event()).wait(seconds):
        raise CancelledError
