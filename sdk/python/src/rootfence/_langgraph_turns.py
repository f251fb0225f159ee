"""Tells a job's retry from a thread's next turn.

A retry that gave a thread its input again would take a new turn, with new keys. So a job's first invocation of a
thread marks the checkpoints with a digest of the job and the input, and a later invocation marks that it has followed.
"""

from langgraph.checkpoint.base import Checkpoint
from langgraph.types import Command

from ._errors import Error
from ._langgraph_marks import mark_of
from ._langgraph_slots import snapshot
from ._places import digest
from ._work import Work


class Turn:
    """One invocation of an outermost graph that has checkpoints."""

    def __init__(self, caller: Work, thread: str, input: object) -> None:
        tree = caller.branch.tree
        self._is_first = caller.places.count(f"turn {thread}") == 1
        self._has_input = input is not None and not isinstance(input, Command)
        is_marked = tree.is_job and self._is_first and self._has_input
        self._id = digest(*caller.branch.path, caller.places.step, repr(snapshot(input))) if is_marked else None
        # A job that began again would give the thread its inputs again.
        tree.when_suspended = "wait"

    @property
    def may_repeat(self) -> bool:
        return self._id is not None

    def is_repeat(self, saved: Checkpoint, *, is_at_breakpoint: bool) -> bool:
        """Return whether an earlier attempt has begun this turn. It raises if no resumption can stand for it."""
        id, state = mark_of(saved, "turn") or ("", "")
        if id == self._id and (state == "followed" or is_at_breakpoint):
            message = "an earlier attempt at this job gave the thread this input; resume the thread in a retry"
            raise Error("INVALID", message)
        return id == self._id

    def mark_after(self, saved: Checkpoint) -> list[str]:
        """Return the words of the mark for this invocation's checkpoints, if they need one."""
        if self._id:
            return [self._id, "last"]
        earlier = mark_of(saved, "turn")
        return [earlier[0], "followed"] if earlier and (self._has_input or not self._is_first) else earlier
