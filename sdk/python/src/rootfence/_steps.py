"""Runs a call's logic, which is written once as a coroutine, both for callers that block and for callers that await.

For a caller that blocks, the coroutine runs in the caller's thread, and each wait in it blocks, so it never yields.
For a caller that awaits, it runs on the one event loop of this package. The connections thus outlive the caller's
loops, and a caller that holds up its own loop does not make a node look silent.

Such a coroutine may wait only through this module and `Pool`.
"""

import asyncio
import contextlib
import contextvars
import functools
import importlib
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from concurrent import futures
from typing import Any, ParamSpec, TypeVar, cast

from ._fork import begin_in_each_process
from ._workers import workers

P = ParamSpec("P")
T = TypeVar("T")
Steps = Coroutine[Any, Any, T]
_LOCK_POLL = 0.005

# It is None for a caller that blocks. The event is set once the task that awaited the call has stopped waiting.
_abandoned = contextvars.ContextVar[threading.Event | None]("rootfence_abandoned", default=None)
_bodies: dict[object, Callable[..., Steps[Any]]] = {}


class _Loop:
    """The package's event loop. Its thread starts with the first awaited call, and does not keep the process alive."""

    def __init__(self) -> None:
        begin_in_each_process(self)

    def begin(self) -> None:
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self.owned: set[object] = set()
        """The tasks and sessions that live on the loop."""

    def start(self, steps: Callable[[], Steps[None]]) -> None:
        with self._lock:
            if not self._loop:
                # A child that was forked while the loop's thread imported aiohttp would wait for that import for good.
                importlib.import_module("._pool_awaited", __package__)
                fresh = asyncio.SelectorEventLoop()
                threading.Thread(target=_run_loop, args=(fresh, self.owned), name="rootfence", daemon=True).start()
                self._loop = fresh
        self._loop.call_soon_threadsafe(self.start_here, steps)

    def start_here(self, steps: Callable[[], Steps[None]]) -> None:
        task = asyncio.create_task(steps())
        self.owned.add(task)
        task.add_done_callback(self.owned.discard)


def _run_loop(own: asyncio.AbstractEventLoop, _owned: object) -> None:
    """This frame never ends, also in a forked child, which so never collects and closes its parent's connections."""
    own.run_forever()


loop = _Loop()


def is_awaited() -> bool:
    return _abandoned.get() is not None


def run_blocking(steps: Steps[T]) -> T:
    outer = _abandoned.set(None)
    try:
        steps.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    finally:
        _abandoned.reset(outer)
    steps.close()
    raise RuntimeError("a blocking call awaited an event loop")


async def run_awaited(steps: Steps[T]) -> T:
    """If the task is cancelled, the call goes on until it ends or comes to a `pause`."""
    abandoned = threading.Event()

    async def run() -> T:
        _abandoned.set(abandoned)
        return await steps

    future, fulfil = _promise(run)
    loop.start(fulfil)
    try:
        return await asyncio.wrap_future(future)
    finally:
        abandoned.set()


def blocking(body: Callable[P, Steps[T]]) -> Callable[P, T]:
    """Make a method block. `steps_of` gives its coroutine back."""

    @functools.wraps(body)
    def call(*args: P.args, **kwargs: P.kwargs) -> T:
        return run_blocking(body(*args, **kwargs))

    _bodies[call] = body
    return call


async def steps_of(method: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    """Call a bound method that is `blocking`. One that a subclass or a mock has replaced can only block."""
    bound = cast(Any, method)
    if body := _bodies.get(getattr(method, "__func__", None)):
        return cast(T, await body(bound.__self__, *args, **kwargs))
    return await asyncio.to_thread(method, *args, **kwargs) if is_awaited() else method(*args, **kwargs)


def started(call: Callable[[], Awaitable[T]]) -> futures.Future[T]:
    """Begin a call beside this one, in a task or in a thread."""
    future, fulfil = _promise(call)
    if is_awaited():
        loop.start_here(fulfil)
    else:
        workers.start(lambda: run_blocking(fulfil()))
    return future


async def in_worker(call: Callable[[], T]) -> T:
    """Await a call that can only block. The threads of asyncio's own pool are few, and look up names."""

    async def block() -> T:
        return call()

    future, fulfil = _promise(block)
    workers.start(lambda: run_blocking(fulfil()))
    return await asyncio.wrap_future(future)


async def any_ends(calls: Sequence[futures.Future[Any]], seconds: float) -> bool:
    """Wait for the first of some `started` calls."""
    if not is_awaited():
        return bool(futures.wait(calls, seconds, futures.FIRST_COMPLETED).done)
    ended = asyncio.Event()
    for call in calls:
        call.add_done_callback(lambda _: ended.set())
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await ended.wait()
    return ended.is_set()


async def acquire(lock: threading.Lock, seconds: float) -> bool:
    if not is_awaited():
        return lock.acquire(timeout=seconds)
    deadline = time.monotonic() + seconds
    while not lock.acquire(blocking=False):
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(_LOCK_POLL)
    return True


async def sleep(seconds: float) -> None:
    if is_awaited():
        await asyncio.sleep(seconds)
    else:
        time.sleep(seconds)


async def pause(seconds: float) -> None:
    """Sleep, and raise if the task that awaited this call has been cancelled."""
    await sleep(seconds)
    if (abandoned := _abandoned.get()) and abandoned.is_set():
        raise futures.CancelledError


def _promise(call: Callable[[], Awaitable[T]]) -> tuple[futures.Future[T], Callable[[], Steps[None]]]:
    """Return a future that cannot be cancelled, and the function that makes the call and gives the future its end."""
    future: futures.Future[T] = futures.Future()
    future.set_running_or_notify_cancel()

    async def fulfil() -> None:
        try:
            future.set_result(await call())
        except BaseException as error:
            future.set_exception(error)

    return future, fulfil
