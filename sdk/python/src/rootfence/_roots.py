"""The values that the calls of issuers, revokers and auditors take and return, and their JSON forms."""

from dataclasses import dataclass, field

from ._errors import Error
from ._messages import Json, unreadable
from ._stops import Stop, read_stop


@dataclass(frozen=True)
class RootEpoch:
    root: str
    epoch: int


@dataclass(frozen=True)
class RootGrant(RootEpoch):
    token: str = field(repr=False)
    """It only spawns."""


@dataclass(frozen=True)
class Survivor:
    """A carrier that a revoke has not stopped, or not provably."""

    carrier: str
    name: str
    bucket: str
    """Either rebound or indeterminate."""
    rebound_to: RootEpoch | None
    why: str


@dataclass(frozen=True)
class Wait:
    """One thing that a revoke waits for."""

    step: str
    """One of fence, permit, release, archive, descendants and parts."""
    service: str
    carrier: str
    attempt_id: str


@dataclass(frozen=True)
class Revocation(RootEpoch):
    """How far the revoke of one epoch has come. Carriers can survive one that is acknowledged."""

    state: str
    """One of live, cut, fenced, acknowledged and forced, or drained while a part of a stop waits for the others."""
    acknowledged: bool
    carriers: int
    rebound: int
    """How many carriers run on under another root."""
    indeterminate: int
    """How many carriers had an effect whose outcome nobody knows."""
    survivors: tuple[Survivor, ...]
    """The first 10 of each. The certificate has them all."""
    shared: int
    """Until the revoke is final: how many more carriers are shared with another root."""
    fenced_services: tuple[str, ...]
    """While it is pending: the services that start no new effect of this epoch."""
    open_permits: int
    """While it is pending: how many calls may still land."""
    waiting_on: tuple[Wait, ...]
    revoked_by: str
    reason: str
    unconfirmed: bool = False
    """It is cut, and after a failover the authority cannot tell yet whether it was acknowledged."""
    stop: Stop | None = None
    """Set if this is the stop of one carrier. `root` is then the stop's own id."""


@dataclass(frozen=True)
class Certificate:
    envelope: str
    """A DSSE envelope, as JSON. It is not verified here: save it as it is for `rootfence verify`."""
    final: bool


class NotAcknowledged(Error):
    """PENDING or FORCED: every epoch is cut, suspended or resumed, and at least one is not acknowledged."""

    @property
    def revocations(self) -> list[Revocation]:
        return read_revocations(self.details)


class Rebound(list[str]):
    """The ids of the carriers that are rebound."""

    steps_left_behind: list[str]
    """Up to 100 of their steps that can never follow, because the step had ended or the new root is revoked."""


class PartlyRebound(Error):
    """A rebind failed for some of its carriers."""

    @property
    def rebound(self) -> list[str]:
        return read_rebound(self.details)


def epoch_request(root: str | RootEpoch) -> Json:
    """A bare name means its newest epoch."""
    if isinstance(root, str):
        return {"root": root}
    if type(root.epoch) is not int or root.epoch < 1:
        raise Error("INVALID", f"{root.epoch!r:.60} is no epoch; count from 1, or pass the name for the newest")
    return {"root": root.root, "epoch": root.epoch}


def read_grant(reply: Json) -> RootGrant:
    try:
        return RootGrant(reply["root"], reply["epoch"], reply["token"])
    except KeyError:
        raise unreadable("root") from None


def read_rebound(reply: Json) -> Rebound:
    if not isinstance(reply.get("rebound"), list):
        raise unreadable("list of carriers")
    rebound = Rebound(reply["rebound"])
    rebound.steps_left_behind = list(reply.get("stepsLeftBehind") or ())
    return rebound


def read_certificate(reply: Json) -> Certificate:
    if not reply.get("envelope"):
        raise unreadable("certificate")
    return Certificate(reply["envelope"], reply.get("final") is True)


def read_revocations(reply: Json) -> list[Revocation]:
    if not reply.get("revocations"):
        raise unreadable("revocations")
    return [read_revocation(each) for each in reply["revocations"]]


def read_revocation(reply: Json) -> Revocation:
    try:
        return Revocation(
            root=reply["root"],
            epoch=reply["epoch"],
            state=reply["state"],
            acknowledged=reply.get("acknowledged") is True,
            carriers=reply.get("carriers", 0),
            rebound=reply.get("rebound", 0),
            indeterminate=reply.get("indeterminate", 0),
            survivors=tuple(map(_read_survivor, reply.get("survivors", ()))),
            shared=reply.get("shared", 0),
            fenced_services=tuple(reply.get("fencedServices", ())),
            open_permits=reply.get("openPermits", 0),
            waiting_on=tuple(map(_read_wait, reply.get("waitingOn", ()))),
            revoked_by=reply.get("revokedBy", ""),
            reason=reply.get("reason", ""),
            unconfirmed=reply.get("unconfirmed") is True,
            stop=read_stop(reply.get("stop")),
        )
    except (KeyError, TypeError, AttributeError):
        raise unreadable("revocation") from None


def _read_survivor(reply: Json) -> Survivor:
    heir = RootEpoch(reply["reboundTo"], reply.get("reboundToEpoch", 0)) if reply.get("reboundTo") else None
    return Survivor(reply["carrier"], reply.get("name", ""), reply["bucket"], heir, reply.get("why", ""))


def _read_wait(reply: Json) -> Wait:
    return Wait(reply["step"], reply.get("service", ""), reply.get("carrier", ""), reply.get("attemptId", ""))
