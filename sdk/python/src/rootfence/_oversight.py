"""What an operator looks at before a revoke and after it, and the JSON forms of that."""

import base64
from dataclasses import dataclass
from datetime import datetime

from ._messages import Json, unreadable
from ._roots import Revocation, RootEpoch, read_revocation


@dataclass(frozen=True)
class Call:
    """One call of a carrier at a service, without its payload or its answer."""

    carrier: str
    service: str
    operation: str
    """Such as "POST /v1/refunds". An atomic service's effects have none."""
    key: str
    status: str
    """A receipt's outcome, or open."""
    time: datetime
    attempt_id: str


@dataclass(frozen=True)
class CarrierActivity:
    """One carrier's calls, counted by outcome."""

    id: str
    name: str
    committed: int
    refused: int
    read: int
    not_processed: int
    unknown: int
    abandoned: int
    open_permits: int
    latest: tuple[Call, ...]
    """Its last 3 calls that have ended, newest first, if they are among the root's last few thousand."""


@dataclass(frozen=True)
class Activity(RootEpoch):
    """What has been done under one epoch so far."""

    carriers: tuple[CarrierActivity, ...]
    open: tuple[Call, ...]
    """The oldest 100 calls that are under way."""
    latest: tuple[Call, ...]
    """The last 20 calls that have ended, newest first."""
    unreachable: tuple[str, ...]
    """Partitions that did not answer. What was done there is missing."""


@dataclass(frozen=True)
class Incident:
    """The epochs that one key cut for one reason, with no pause of over an hour."""

    id: str
    revoked_by: str
    reason: str
    began_at: datetime
    last_at: datetime
    roots: int
    partial: bool
    """It may have begun before the list does, and have more roots."""
    revocations: tuple[Revocation, ...] = ()
    """Up to 50,000 of its epochs. Only get_incident has them."""


@dataclass(frozen=True)
class IncidentList:
    incidents: tuple[Incident, ...]
    """Newest first."""
    more: bool
    """There may be older ones."""


def milliseconds(time: datetime | None) -> int:
    return round(1000 * time.timestamp()) if time else 0


def read_activity(reply: Json) -> Activity:
    try:
        return Activity(
            root=reply["root"],
            epoch=reply["epoch"],
            carriers=tuple(map(_read_carrier, reply.get("carriers", ()))),
            open=tuple(map(_read_call, reply.get("open", ()))),
            latest=tuple(map(_read_call, reply.get("latest", ()))),
            unreachable=tuple(reply.get("unreachable", ())),
        )
    except (KeyError, TypeError, ValueError, AttributeError):
        raise unreadable("activity") from None


def _read_carrier(c: Json) -> CarrierActivity:
    return CarrierActivity(
        id=c["id"],
        name=c["name"],
        committed=int(c.get("committed", 0)),
        refused=int(c.get("refused", 0)),
        read=int(c.get("read", 0)),
        not_processed=int(c.get("notProcessed", 0)),
        unknown=int(c.get("unknown", 0)),
        abandoned=int(c.get("abandoned", 0)),
        open_permits=c.get("openPermits", 0),
        latest=tuple(map(_read_call, c.get("latest", ()))),
    )


def _read_call(c: Json) -> Call:
    time = datetime.fromisoformat(c["time"])
    return Call(c["carrier"], c["service"], c.get("operation", ""), c["key"], c["status"], time, c.get("attemptId", ""))


def read_incidents(reply: Json) -> IncidentList:
    incidents = tuple(read_incident({"incident": each}) for each in reply.get("incidents", ()))
    return IncidentList(incidents, reply.get("more") is True)


def read_incident(reply: Json) -> Incident:
    try:
        i = reply["incident"]
        return Incident(
            id=i["id"],
            revoked_by=i["revokedBy"],
            reason=i.get("reason", ""),
            began_at=datetime.fromisoformat(i["beganAt"]),
            last_at=datetime.fromisoformat(i["lastAt"]),
            roots=i["roots"],
            partial=i.get("partial") is True,
            revocations=tuple(map(read_revocation, reply.get("revocations", ()))),
        )
    except (KeyError, TypeError, ValueError):
        raise unreadable("incident") from None


def read_bundle(reply: Json) -> bytes:
    try:
        return base64.b64decode(reply["bundle"])
    except (KeyError, TypeError, ValueError):
        raise unreadable("bundle") from None
