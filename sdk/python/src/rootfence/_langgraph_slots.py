"""Says which checkpoints belong to which of a task's subgraphs.

LangGraph numbers subgraphs as they arrive, and a retry or a resumption may skip or reorder them. So each number is a
slot with an owner, which its checkpoints record. An owner's first slot gives it its names for good.
"""

import dataclasses
import threading
from collections.abc import Iterator
from contextlib import suppress
from typing import Literal

from langchain_core.messages import BaseMessage
from langgraph.checkpoint.base import Checkpoint
from pydantic import BaseModel

from ._langgraph_marks import mark_of

MAX_GAP = 4
"""A graph that died before its first checkpoint leaves an empty slot, so a resumption looks past this many."""


@dataclasses.dataclass
class Slot:
    number: int
    owner: str | None
    """The checkpoints of 0.6.0 name none."""
    first: int
    state: Literal["stored", "running", "failed", "ended"]
    """It is "stored" until this invocation of the parent graph starts it."""
    has_acted: bool
    """Whether it may have used keys or names that a new beginning would not get again."""
    input: object = None
    recency: tuple[int, str] = (0, "")
    """When this invocation last took it, or else its checkpoint's id. An edit makes an earlier slot the latest."""

    def must_resume(self, input: object) -> bool:
        """LangGraph begins a retry's subgraph anew, which is safe only if that can repeat nothing."""
        if self.state == "running" or (self.state == "failed" and self.has_acted):
            # Some values, such as arrays, raise when they are compared.
            with suppress(Exception):
                return self.input is input or bool(self.input == input)
        return False


class Slots:
    def __init__(self) -> None:
        self._slots: dict[int, Slot] = {}
        self._takes = 0
        self._lock = threading.RLock()

    def unread(self, through: int, gap: int) -> Iterator[int]:
        """Yield the numbers to `load`, up to `through` and then until more than `gap` are empty."""
        number, last = 0, through + gap
        while number <= last:
            if number not in self._slots:
                yield number
            if number in self._slots:
                last = max(last, number + 1 + gap)
            number += 1

    def load(self, number: int, saved: Checkpoint, turn: str) -> None:
        """All tasks of a node share the slots of graphs with turns. The owners of this task begin with `turn`."""
        owner, first = mark_of(saved, "graph") or (None, number)
        slot = Slot(number, owner, int(first), "stored", has_acted=True, recency=(0, saved["id"]))
        if (owner or "").startswith(turn):
            with self._lock:
                self._slots.setdefault(number, slot)

    def find(self, owner: str, arrival: int) -> Slot | None:
        """Return the owner's latest slot. Those without an owner go by the order of arrival."""
        with self._lock:
            own = [slot for slot in self._slots.values() if slot.owner == owner]
            return max(own, key=lambda slot: slot.recency) if own else self._adopt(owner, arrival)

    def retry_of(self, slot: Slot) -> Slot | None:
        """If an edit has led the owner back to this slot, return the one in which it had begun anew."""
        with self._lock:
            later = [
                other for other in self._slots.values() if other.owner == slot.owner and other.number > slot.number
            ]
            return max(later, key=lambda other: other.number, default=None)

    def take(self, owner: str, arrival: int, lowest: int, input: object) -> tuple[Slot, bool]:
        """Return the slot in which the owner goes on, or a new one from `lowest` up, and whether a retry resumes it."""
        with self._lock:
            last = self.find(owner, arrival)
            is_retried = bool(last and last.must_resume(input))
            slot = last if last and (is_retried or last.state == "stored") else self._adopt(owner, arrival)
            if not slot:
                number = max(lowest, last.number if last else 0)
                while number in self._slots:
                    number += 1
                slot = Slot(number, owner, last.first if last else number, "running", has_acted=False)
                self._slots[number] = slot
            self._takes += 1
            slot.state, slot.input, slot.recency = "running", input, (self._takes, "")
            return slot, is_retried

    def _adopt(self, owner: str, arrival: int) -> Slot | None:
        unowned = [number for number, slot in self._slots.items() if slot.owner is None and number <= arrival]
        if not unowned:
            return None
        slot = self._slots[max(unowned)]
        slot.owner = owner
        return slot


def snapshot(input: object, depth: int = 4) -> object:
    """Return a copy to compare. LangGraph gives an input's messages random ids, in place."""
    if depth == 0:
        return input
    if isinstance(input, BaseMessage):
        return vars(input) | {"id": None}
    if isinstance(input, list | tuple):
        return [snapshot(part, depth - 1) for part in input]
    if isinstance(input, BaseModel) or dataclasses.is_dataclass(input):
        input = getattr(input, "__dict__", input)
    return {name: snapshot(part, depth - 1) for name, part in input.items()} if isinstance(input, dict) else input
