"""Orders the writes of the wrapped functions that run in one task, such as a node and its conditional edge."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ._places import Places
from ._work import Work


class Wrappers:
    """A function's writes follow those of the last one that has returned. One that is called again repeats its own."""

    def __init__(self) -> None:
        # By step, the last call that has returned.
        self._returned: dict[str, Places] = {}
        # By step and function, the call that its first call has followed.
        self._follows: dict[tuple[str, object], Places | None] = {}

    @contextmanager
    def running(self, step: Work, function: Callable[..., object]) -> Iterator[None]:
        places = step.places
        # A retry may make a closure anew, so its code stands for it.
        code = getattr(function, "__code__", type(function))
        if earlier := self._follows.setdefault((places.step, code), self._returned.get(places.step)):
            places.count_writes_after(earlier)
        with step.entered():
            yield
        self._returned[places.step] = places
