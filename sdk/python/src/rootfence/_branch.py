"""One carrier of a run, as its own process knows it. The services fence; this only spares work that they refuse."""

import random
import threading
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Literal, TypeVar

from ._background import log
from ._client import CarrierSpec, Client
from ._errors import Error
from ._places import Order
from ._threads import pause
from ._token import AUTHORITY, parse_token

T = TypeVar("T")
_SUSPENDED_POLL = 1.0
# A job that held back every finish could fill its root.
MAX_HELD_BACK = 300
INHERITED = (AUTHORITY,)
"""In place of a carrier's services: those of its parent."""


@dataclass
class Tree:
    """What the branches of one run or job share."""

    client: Client
    when_suspended: Literal["wait", "yield"]
    """A job yields, so that its worker can serve other roots."""
    top: "Branch | None" = None
    """The run's own carrier, whose parent is the caller's business. A job has none."""
    halted: Error | None = None
    """The refusal that has ended this attempt at a job."""
    held_back: dict["Branch", None] = field(default_factory=dict)
    """A job's finished agents and delegates, oldest first. A retry needs them, so no seal may take them yet."""
    lock: threading.Lock = field(default_factory=threading.Lock)

    @property
    def is_job(self) -> bool:
        return self.top is None


class Branch:
    """The origin is a token that was given, or says how to spawn the carrier when it is first needed."""

    def __init__(self, tree: Tree, origin: "str | tuple[Branch, CarrierSpec]") -> None:
        self.tree = tree
        self.path: tuple[str, ...] = (
            (parse_token(origin).carrier,) if isinstance(origin, str) else (*origin[0].path, origin[1].name)
        )
        """The id of the given token's carrier, and then the names that lead to this one."""
        self._origin = origin
        self._tasks: dict[str, Branch] = {}
        self._token = ""
        self._revoked: Error | None = None
        self._finished = False
        # Whether a call that would have met a revoke has been made since the last `check`. The spawn is one.
        self._has_called = True
        self.between_turns = False
        """It has answered, and may get another turn. A seal would refuse that, so it finishes with its parent."""
        self.resumable: set[str] = set()
        """The threads of graphs that have stopped before their end."""
        self.orders: dict[str, Order] = {}
        """The orders that its steps share."""

    @property
    def root(self) -> str:
        return self.path[0].rpartition("/")[0]

    def child(self, spec: CarrierSpec) -> "Branch":
        child = Branch(self.tree, (self, spec))
        return self._tasks.setdefault(spec.name, child) if spec.kind == "task" else child

    def token(self) -> str:
        if isinstance(self._origin, str):
            return self._origin
        parent, spec = self._origin

        def spawn(token: str) -> str:
            inherited = [audience for audience in parse_token(token).audiences if audience != AUTHORITY]
            services = inherited if spec.services is INHERITED else spec.services
            if not services:
                raise Error("INVALID", "a carrier needs services, and a root's own token names none; list them")
            return self.tree.client.spawn(token, replace(spec, services=services))[0].token

        self._token = self._token or parent.use(spawn)
        return self._token

    @property
    def ended(self) -> Error | None:
        """The refusal that has ended this carrier's work. Once it exists it may be rebound, and outlive its parent."""
        if self._token or isinstance(self._origin, str):
            return self._revoked or self.tree.halted
        return self._origin[0].ended

    def raise_if_ended(self) -> None:
        if ended := self.ended:
            raise Error(ended.reason, ended.message, ended.details)

    def use(self, call: Callable[[str], T], *, lent: bool = False) -> T:
        """Make a call with the token, and repeat it while the root is suspended. A `lent` call may use others too."""
        while True:
            self.raise_if_ended()
            token = self.token()
            try:
                answer = call(token)
                self._has_called = True
                return answer
            except Error as error:
                if error.reason == "REVOKED" and not (lent and self._outlives(uuid.uuid4())):
                    self._end(token, error)
                # After an attempt that had no answer, the client reports the suspension as the cause.
                refusal = error.__cause__ if isinstance(error.__cause__, Error) else error
                if refusal.reason != "SUSPENDED":
                    raise
            if self.tree.when_suspended == "yield":
                self.tree.halted = refusal
            else:
                pause(random.uniform(_SUSPENDED_POLL / 2, _SUSPENDED_POLL))

    def check(self) -> None:
        """Spawn the carrier, and raise if it is known to be revoked. Without an answer, the work goes on."""

        def ask(token: str) -> None:
            is_revoked = False
            with suppress(Error):
                is_revoked = not self._has_called and self.tree.client.is_revoked(token)
            if is_revoked:
                raise Error("REVOKED", "every root of this carrier is revoked; stop the carrier")

        self.use(ask)
        self._has_called = False

    def complete(self) -> None:
        """End the carrier's whole work, unless a part of it may go on later, as after an approval."""
        self.raise_if_ended()
        tasks = list(self._tasks.values())
        if not self.resumable and all(task._finished or task.ended or task.between_turns for task in tasks):
            self.finish()
        if not self._is_task:
            self._mark_held_back(0)

    def finish(self) -> None:
        """It raises no Error: the work is done, and must not be repeated for want of a mark."""
        self._finished, self.between_turns = True, False
        for task in list(self._tasks.values()):
            if task.between_turns:
                task.finish()
        if self.tree.is_job and self._is_task:
            with self.tree.lock:
                self.tree.held_back[self] = None
            self._mark_held_back(MAX_HELD_BACK)
        else:
            self._mark()

    @property
    def is_spawned(self) -> bool:
        return bool(self._token)

    @property
    def _is_task(self) -> bool:
        return not isinstance(self._origin, str) and self._origin[1].kind == "task"

    def _mark_held_back(self, leave: int) -> None:
        while True:
            with self.tree.lock:
                if len(self.tree.held_back) <= leave:
                    return
                oldest = next(iter(self.tree.held_back))
                del self.tree.held_back[oldest]
            oldest._mark()

    def _mark(self) -> None:
        try:
            if self.tree.when_suspended == "wait":
                self.use(self.tree.client.finish_carrier)
            else:
                self.tree.client.finish_carrier(self.token())
        except Error as error:
            if not self.ended and error.reason != "SUSPENDED":
                log.warning("a finish was not recorded: %s", error)

    def _outlives(self, other: object) -> bool:
        """Return whether the spawn of a new name has shown that this carrier lives. That needs no key."""
        probe = self.child(CarrierSpec(f"outlived {other}", INHERITED, "call"))
        with suppress(Error):
            probe.token()
            probe.finish()
        return probe.is_spawned

    def _end(self, token: str, refusal: Error) -> None:
        """A refusal does not say whether the parent is revoked too."""
        if not isinstance(self._origin, str) and self is not self.tree.top:
            self._origin[0]._outlives(parse_token(token).ordinal)
        self._revoked = refusal
