"""Says whose work is running.

A generator has no context of its own, so the work that it enters stays in its reader's context while it is suspended.
The reader keeps its own work, and can begin no other meanwhile, which the generator would then act as.
"""

import asyncio
import functools
import inspect
import threading
from collections.abc import AsyncGenerator, Callable, Generator, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from types import FrameType
from typing import TYPE_CHECKING, Any, TypeVar, cast

from ._errors import Error

if TYPE_CHECKING:
    from ._work import Work

Streams = TypeVar("Streams", bound=Callable[..., Any])
_GENERATORS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_ENTERING = ("__enter__", "__aenter__", "enter_context", "enter_async_context")


@dataclass(eq=False)
class _Entry:
    work: "Work"
    below: "_Entry | None"
    generator: FrameType | None
    """The generator that has entered the work, if any."""
    reader: object
    """The task or thread that reads that generator."""
    is_left: bool = False


_top: ContextVar[_Entry | None] = ContextVar("rootfence_work", default=None)
_is_streaming = ContextVar("rootfence_streaming", default=False)


def current() -> "Work":
    """Return the work that called this code."""
    if not (work := entered_work()):
        raise Error("INVALID", "no run is under way here; call this inside runs.run, or in a fenced task")
    return work


def entered_work() -> "Work | None":
    """A reader that has no work of its own acts as its generator's, as a test does with its fixture's."""
    entries = [*_entries()]
    return next((entry.work for entry in entries if not _is_suspended(entry)), entries[0].work if entries else None)


@contextmanager
def entered(work: "Work", generator: FrameType | None = None) -> Iterator["Work"]:
    entry = _Entry(work, next(_entries(), None), generator, generator and _runner())
    _top.set(entry)
    try:
        yield work
    finally:
        # An abandoned generator is closed in the context of whoever collects it.
        if entry in _entries():
            _top.set(entry.below)
        entry.is_left = True


def generator_that_enters(work: "Work") -> FrameType | None:
    """Return the generator that has the caller's `with`, if any. Raise if the block could be taken for another's."""
    entering = [*_stack()][1:]
    # A context manager that is written as a generator enters for its own caller.
    owner = next(
        frame
        for frame in entering
        if frame.f_code.co_name not in _ENTERING
        and not (_is_generator(frame) and frame.f_back and frame.f_back.f_code.co_name in _ENTERING)
    )
    generator = owner if _is_generator(owner) else None
    outer = entered_work()
    leaks = generator and outer and outer.branch.root != work.branch.root and not _is_streaming.get()
    if leaks or any(map(_is_suspended, _entries())):
        raise Error(
            "INVALID",
            "a generator that yields inside a run or a delegate would be mixed up with other work; "
            "decorate that generator with rootfence.streaming",
        )
    return generator


def streaming(function: Streams) -> Streams:
    """Decorate a generator, also an async one, that yields inside a run or a delegate. Its work then stays its own."""

    def stream(*args: Any, **kwargs: Any) -> Generator[Any, Any, Any]:
        values, own, sent = function(*args, **kwargs), _Own(), None
        try:
            while True:
                with own.resumed():
                    value = values.send(sent)
                sent = yield value
        except StopIteration as end:
            return end.value
        finally:
            with own.resumed():
                values.close()

    async def astream(*args: Any, **kwargs: Any) -> AsyncGenerator[Any, Any]:
        values, own, sent = function(*args, **kwargs), _Own(), None
        try:
            while True:
                with own.resumed():
                    value = await values.asend(sent)
                sent = yield value
        except StopAsyncIteration:
            return
        finally:
            with own.resumed():
                await values.aclose()

    if not inspect.isgeneratorfunction(function) and not inspect.isasyncgenfunction(function):
        raise TypeError("streaming decorates a function that yields")
    return cast(Streams, functools.wraps(function)(stream if inspect.isgeneratorfunction(function) else astream))


class _Own:
    """The work that one generator has entered."""

    def __init__(self) -> None:
        self._top = _top.get()

    @contextmanager
    def resumed(self) -> Iterator[None]:
        readers, mark = _top.set(self._top), _is_streaming.set(True)
        try:
            yield
        finally:
            self._top = _top.get()
            _top.reset(readers)
            _is_streaming.reset(mark)


def _entries() -> Iterator[_Entry]:
    entry = _top.get()
    while entry:
        if not (entry.is_left and entry.reader is _runner()):
            yield entry
        entry = entry.below


def _is_suspended(entry: _Entry) -> bool:
    """The threads and tasks that a generator has started go on with its work while it is suspended."""
    return entry.generator is not None and entry.reader is _runner() and entry.generator not in _stack()


def _is_generator(frame: FrameType) -> bool:
    return bool(frame.f_code.co_flags & _GENERATORS)


def _stack() -> Iterator[FrameType]:
    """Yield the caller's frame, and those of its callers."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        yield frame


def _runner() -> object:
    try:
        return asyncio.current_task() or threading.current_thread()
    except RuntimeError:
        return threading.current_thread()
