"""Derives names and keys, only from ids that a retry has too and from the order of the calls.

A changed derivation repeats the effects of work that is retried across an upgrade. sdk/vectors/names.json pins them.
"""

import hashlib
import itertools
import re
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from json import dumps
from typing import Literal, TypeVar

from ._errors import Error

T = TypeVar("T")


@dataclass
class Order:
    """The order in which writes and carriers were asked for. The steps of an agent that cannot resume share one."""

    id: str
    counts: Counter[str] = field(default_factory=Counter)
    numbers: dict[str, int] = field(default_factory=dict)
    """If the order is shared, the number that each place in a step was given."""
    unsettled: dict[str, list[tuple[int, "Places"]]] = field(default_factory=dict)
    """By request, the writes whose callers got no answer that settles them. A repeat must have the same number."""
    answered: dict[str, threading.Event] = field(default_factory=dict)
    """By queue, an event that is set once its last write so far can no longer meet an earlier attempt's."""
    caught_up: set[str] = field(default_factory=set)
    """The services at which a write has been no replay, so that the earlier attempt's writes lie behind."""
    held: dict[tuple[str, int], int] = field(default_factory=dict)
    """After an edit: which write has had an answer at a place, and which of the equal writes may have acted there."""
    lock: threading.Lock = field(default_factory=threading.Lock)


class Places:
    """The names and keys of one attempt at one step of a carrier."""

    def __init__(self, step: str = "", shared: Order | None = None) -> None:
        self.step = step
        self.shared = shared
        self.on_use: Callable[[Literal["write", "carrier"]], None] = lambda _: None
        """It is told of each write and carrier, here or below. The loan of a token counts as a write."""
        self._order = shared or Order(step)
        self._counts: Counter[str] = Counter()
        # By the name of its delegates, and then by request: the keys that those have left unsettled at their ends.
        self._left: dict[str, dict[str, list[str]]] = {}
        # If it is a delegate's, its share of those keys, and the writes that have taken one.
        self._inherited: dict[str, list[str]] = {}
        self._taken: dict[tuple[str, int], str] = {}

    def count(self, what: str) -> int:
        with self._order.lock:
            return _next(self._counts, what)

    def count_writes_after(self, earlier: "Places") -> None:
        """Number its writes after those of an earlier part of the same step, and take on its unsettled ones."""
        with earlier._order.lock:
            self._counts.update({what: count for what, count in earlier._counts.items() if what.startswith("key ")})
            if earlier._order is not self._order:
                for request, kept in earlier._order.unsettled.items():
                    self._order.unsettled[request] = [(number, self) for number, _ in kept]

    def ordinal(self, name: str) -> int:
        """Return which carrier of this name is the next."""
        return self.count(f"name {name}")

    def name(self, name: str, which: str | int | None) -> str:
        self.on_use("carrier")
        what = f"name {name}"
        place = self.ordinal(name) if which is None else which
        if self.shared:
            with self._order.lock:
                place = self._shared_number(what, place)
        return f"{re.sub('[^ -~]', '?', name)[:100]} {digest(self._order.id, name, place)[:12]}"

    def take(self, service: str, request: str) -> int:
        """Return the number of a write."""
        self.on_use("write")
        what = f"key {service}"
        with self._order.lock:
            if not (kept := self._order.unsettled.get(request)):
                place = _next(self._counts, what)
                return self._shared_number(what, place) if self.shared else place
            number, keeper = kept.pop(0)
            if keeper is not self:
                self._order.numbers[digest(self.step, what, _next(self._counts, what))] = number
            return number

    def take_turn(self, service: str, answered: threading.Event) -> threading.Event | None:
        """Return the event that was given for the write before this one.

        An edit moves a write only among those to its service. An agent's refused write must stop those to all others.
        """
        queue = "" if self.shared else service
        with self._order.lock:
            earlier, self._order.answered[queue] = self._order.answered.get(queue), answered
        return earlier

    @property
    def caught_up(self) -> set[str]:
        return self._order.caught_up

    def search(self, service: str, request: str, own: int, send: Callable[[int], T]) -> T:
        """An edit may have moved a write. It tries its own place and then each other, for its equal or a free one."""
        order = self._order
        numbers = itertools.chain([own], (other for other in itertools.count(1) if other != own))
        while True:
            number = next(numbers)
            with order.lock:
                if (
                    order.held.get((service, number), own) != own
                    or order.held.setdefault((request, number), own) != own
                ):
                    continue
            try:
                answer = send(number)
            except Error as error:
                if error.reason != "KEY_REUSED":
                    raise
                # A write that looks equal here may differ by a header, so only the service can refuse it this place.
                order.held.pop((request, number), None)
            else:
                order.held[service, number] = own
                return answer

    def give_back(self, request: str, number: int) -> None:
        with self._order.lock:
            self._order.unsettled.setdefault(request, []).append((number, self))

    def key(self, path: tuple[str, ...], number: int) -> str:
        """An API gets one key for siblings that send the same key and request, so the carrier's path is a part."""
        return digest(*path, self._order.id, number)

    def follow(self, parent: "Places", name: str) -> None:
        """A delegate that is tried again is another carrier, but the API must get a failed write's key again."""
        self._inherited = parent._left.setdefault(name, self._inherited)

    def key_of_write(self, path: tuple[str, ...], request: str, number: int) -> str:
        if (request, number) not in self._taken:
            with suppress(LookupError):
                self._taken[request, number] = self._inherited[request].pop(0)
        return self._taken.get((request, number)) or self.key(path, number)

    def hand_over(self, path: tuple[str, ...]) -> None:
        """Leave the keys of a delegate's unsettled writes to the next delegates of its name."""
        with self._order.lock:
            for request, kept in self._order.unsettled.items():
                keys = [self._taken.get((request, number)) or self.key(path, number) for number, _ in kept]
                self._inherited.setdefault(request, []).extend(keys)

    def _shared_number(self, what: str, place: str | int) -> int:
        slot = digest(self.step, what, place)
        if slot not in self._order.numbers:
            self._order.numbers[slot] = _next(self._order.counts, what)
        return self._order.numbers[slot]


def _next(counts: Counter[str], what: str) -> int:
    counts[what] += 1
    return counts[what]


def digest(*parts: str | int) -> str:
    return hashlib.sha256(dumps(parts).encode()).hexdigest()[:32]
