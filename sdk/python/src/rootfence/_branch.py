"""One carrier of a run, as its own process knows it. The services fence; this only spares work that they refuse."""

import random
import threading
import uuid
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Literal, TypeVar

from ._background import log
from ._client import CarrierSpec, Client
from ._errors import Error
from ._steps import pause, steps_of
from ._token import AUTHORITY, parse_token
from ._unfinished import Unfinished

T = TypeVar("T")
_SUSPENDED_POLL = 1.0
# A run that held back every finish could fill its root.
_MAX_HELD_BACK = 300
INHERITED = (AUTHORITY,)
"""In place of a carrier's services: those of its parent."""


@dataclass
class Tree:
    """What the branches of one run or job share."""

    client: Client
    when_suspended: Literal["wait", "yield"]
    """A job yields, so that its worker can serve other roots."""
    unfinished: Unfinished
    top: "Branch | None" = None
    """The run's own carrier, whose parent is the caller's business. A job has none."""
    halted: Error | None = None
    """The refusal that has ended this attempt at a job."""
    held_back: dict["Branch", None] = field(default_factory=dict)
    """The carriers that have answered, oldest first. A name may come again, so no seal may take them yet."""
    lock: threading.Lock = field(default_factory=threading.Lock)

    @property
    def is_job(self) -> bool:
        return self.top is None

    @property
    def run(self) -> str:
        """The id of the run's carrier, once it is spawned."""
        return parse_token(self.top._token).carrier if self.top and self.top.is_spawned else ""


class Branch:
    """The origin is a token that was given, or says how to spawn the carrier when it is first needed."""

    def __init__(self, tree: Tree, origin: "str | tuple[Branch, CarrierSpec]") -> None:
        self.tree = tree
        self.root: str = parse_token(origin).carrier.rpartition("/")[0] if isinstance(origin, str) else origin[0].root
        self.path: str = "" if isinstance(origin, str) else f"{origin[0].path}{origin[1].name}\n"
        """The names that lead to it from the token that was given, each on a line."""
        self._origin = origin
        self._tasks: dict[str, Branch] = {}
        self._token = ""
        self._revoked: Error | None = None
        # Whether a call that would have met a revoke has been made since the last `check`. The spawn is one.
        self._has_called = True
        # It has begun, and has not answered: it runs, has failed, or waits.
        self._is_open = False
        # What it has left for later, such as the threads of graphs that have stopped before their end.
        self._waiting: set[str] = set()

    def child(self, spec: CarrierSpec) -> "Branch":
        """A scope is a part of the token, so only uses of a name that ask for the same rights share a branch."""
        child = Branch(self.tree, (self, spec))
        return self._tasks.setdefault(repr(spec), child) if spec.kind == "task" else child

    async def token(self) -> str:
        if isinstance(self._origin, str):
            return self._origin
        parent, spec = self._origin

        async def spawn(token: str) -> str:
            inherited = [audience for audience in parse_token(token).audiences if audience != AUTHORITY]
            services = inherited if spec.services is INHERITED else spec.services
            if not services:
                raise Error("INVALID", "a carrier needs services, and a root's own token names none; list them")
            return (await steps_of(self.tree.client.spawn, token, replace(spec, services=services)))[0].token

        self._token = self._token or await parent.use(spawn)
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

    async def use(self, call: Callable[[str], Awaitable[T]], *, lent: bool = False) -> T:
        """Make a call with the token, and repeat it while the root is suspended. A `lent` call may use others too."""
        while True:
            self.raise_if_ended()
            token = await self.token()
            try:
                answer = await call(token)
                self._has_called = True
                return answer
            except Error as error:
                if error.reason == "REVOKED" and not (lent and await self._outlives(uuid.uuid4())):
                    await self._end(token, error)
                # After an attempt that had no answer, the client reports the suspension as the cause.
                refusal = error.__cause__ if isinstance(error.__cause__, Error) else error
                if refusal.reason != "SUSPENDED":
                    raise
            if self.tree.when_suspended == "yield":
                self.tree.halted = refusal
            else:
                await pause(random.uniform(_SUSPENDED_POLL / 2, _SUSPENDED_POLL))

    async def check(self) -> None:
        """Spawn the carrier, and raise if it is known to be revoked. Without an answer, the work goes on."""

        async def ask(token: str) -> None:
            is_revoked = False
            with suppress(Error):
                is_revoked = not self._has_called and await steps_of(self.tree.client.is_revoked, token)
            if is_revoked:
                raise Error("REVOKED", "every root of this carrier is revoked; stop the carrier")

        await self.use(ask)
        self._has_called = False

    def begin(self) -> None:
        """Say that an agent or a delegate is under way."""
        with self.tree.lock:
            self._is_open = True
            self.tree.held_back.pop(self, None)

    async def answer(self) -> None:
        """End one use of an agent or a delegate. Its carrier is finished with the run or job."""
        with self.tree.lock:
            self._is_open = False
            if self._is_over:
                self.tree.held_back[self] = None
                if self._token and self.tree.run:
                    self.tree.unfinished.add(self.tree.run, self._token)
        await self._mark_held_back(_MAX_HELD_BACK)

    def set_waiting(self, what: str, waits: bool) -> None:
        """A run is not finished while a part of it can go on later. A job never comes back."""
        if waits and not self.tree.is_job:
            self._waiting.add(what)
        else:
            self._waiting.discard(what)

    async def complete(self) -> None:
        """End a run or a job, and finish its carriers unless a part of it may go on later, as after an approval."""
        self.raise_if_ended()
        self._is_open = False
        is_over = self._is_over
        if is_over or self.tree.is_job:
            await self._mark_held_back(0)
        if is_over:
            for token in self.tree.unfinished.take(self.tree.run):
                await Branch(self.tree, token)._mark()
            await self._mark()

    @property
    def is_spawned(self) -> bool:
        return bool(self._token)

    @property
    def _is_over(self) -> bool:
        tasks = list(self._tasks.values())
        return not self._is_open and not self._waiting and all(task.ended or task._is_over for task in tasks)

    async def _mark_held_back(self, leave: int) -> None:
        while True:
            with self.tree.lock:
                if len(self.tree.held_back) <= leave:
                    return
                oldest = next(iter(self.tree.held_back))
                del self.tree.held_back[oldest]
                if not isinstance(oldest._origin, str):
                    oldest._origin[0]._tasks.pop(repr(oldest._origin[1]), None)
            self.tree.unfinished.discard(self.tree.run, oldest._token)
            await oldest._mark()

    async def _mark(self) -> None:
        """It raises no Error: the work is done, and must not be repeated for want of a mark."""
        try:
            if self.tree.when_suspended == "wait":
                await self.use(lambda token: steps_of(self.tree.client.finish_carrier, token))
            else:
                await steps_of(self.tree.client.finish_carrier, await self.token())
        except Error as error:
            if not self.ended and error.reason != "SUSPENDED":
                log.warning("a finish was not recorded: %s", error)

    async def _outlives(self, other: object) -> bool:
        """Return whether the spawn of a new name has shown that this carrier lives. That needs no key."""
        probe = self.child(CarrierSpec(f"outlived {other}", INHERITED, "call"))
        with suppress(Error):
            await probe.token()
            await probe._mark()
        return probe.is_spawned

    async def _end(self, token: str, refusal: Error) -> None:
        """A refusal does not say whether the parent is revoked too."""
        if not isinstance(self._origin, str) and self is not self.tree.top:
            await self._origin[0]._outlives(parse_token(token).ordinal)
        self._revoked = refusal
