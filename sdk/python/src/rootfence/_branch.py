"""One carrier of a run, as its own process knows it. The services fence; this only spares work that they refuse."""

import random
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Literal, TypeVar

from ._background import log
from ._client import CarrierSpec, Client
from ._errors import Error
from ._threads import pause
from ._token import AUTHORITY, parse_token

T = TypeVar("T")
_SUSPENDED_POLL = 1.0
INHERITED = (AUTHORITY,)
"""In place of a carrier's services: those of its parent."""


@dataclass
class Tree:
    """What the branches of one run or job share."""

    client: Client
    when_suspended: Literal["wait", "yield"]
    """A job yields, so that its worker can serve other roots."""
    top: "Branch | None" = None
    """The run's own carrier. Its parent is the caller's business."""
    yielded: Error | None = None
    """The refusal with which the job has yielded."""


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
        self.between_turns = False
        """It has answered, and may get another turn. A seal would refuse that, so it finishes with its parent."""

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
        """The refusal that has ended this carrier's work, or an ancestor's."""
        return self._revoked or (self.tree.yielded if isinstance(self._origin, str) else self._origin[0].ended)

    def raise_if_ended(self) -> None:
        if ended := self.ended:
            raise Error(ended.reason, ended.message, ended.details)

    def use(self, call: Callable[[str], T]) -> T:
        """Make a call with the token, and repeat it while the root is suspended."""
        while True:
            self.raise_if_ended()
            token = self.token()
            try:
                return call(token)
            except Error as error:
                if error.reason == "REVOKED":
                    self._end(token, error)
                # After an attempt that had no answer, the client reports the suspension as the cause.
                refusal = error.__cause__ if isinstance(error.__cause__, Error) else error
                if refusal.reason != "SUSPENDED":
                    raise
            if self.tree.when_suspended == "yield":
                self.tree.yielded = refusal
            else:
                pause(random.uniform(_SUSPENDED_POLL / 2, _SUSPENDED_POLL))

    def complete(self) -> None:
        """End the carrier's whole work, unless one of its agents is unfinished, as when it waits for an approval."""
        self.raise_if_ended()
        if all(task._finished or task.ended or task.between_turns for task in list(self._tasks.values())):
            self.finish()

    def finish(self) -> None:
        """It raises no Error: the work is done, and must not be repeated for want of a mark."""
        self._finished = True
        for task in list(self._tasks.values()):
            if task.between_turns:
                task.finish()
        try:
            if self.tree.when_suspended == "wait":
                self.use(self.tree.client.finish_carrier)
            else:
                self.tree.client.finish_carrier(self.token())
        except Error as error:
            if not self.ended and error.reason != "SUSPENDED":
                log.warning("a finish was not recorded: %s", error)

    def _end(self, token: str, refusal: Error) -> None:
        """A refusal does not say whether the parent is revoked too. The spawn of a new name does, and needs no key."""
        if not isinstance(self._origin, str) and self is not self.tree.top:
            probe = self._origin[0].child(CarrierSpec(f"outlived {parse_token(token).ordinal}", INHERITED, "call"))
            with suppress(Error):
                probe.token()
                probe.finish()
        self._revoked = refusal
