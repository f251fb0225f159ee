"""A forked child has none of its parent's threads, so it must not keep the locks that they hold, or their work."""

import codecs
import os
import weakref
from typing import Protocol


class Threaded(Protocol):
    def begin(self) -> None:
        """Make the locks, and the state that they guard, anew."""


_threaded: weakref.WeakSet[Threaded] = weakref.WeakSet()


def begin_in_each_process(owner: Threaded) -> None:
    owner.begin()
    _threaded.add(owner)


def _begin_all() -> None:
    for owner in list(_threaded):
        owner.begin()


# The first connection would import this, and a child that is forked meanwhile would wait for that import for good.
codecs.lookup("idna")

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_begin_all)
