"""The values of the calls that renew, suspend and block roots, and their JSON forms."""

import enum
import hashlib
import itertools
import math
import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Final

from ._errors import Error
from ._messages import Json, unreadable
from ._roots import Revocation, RootEpoch, epoch_request, read_revocation


@dataclass(frozen=True)
class Suspension(RootEpoch):
    number: int
    """It counts the epoch's suspensions from 1."""
    suspended_by: str
    reason: str


@dataclass(frozen=True)
class Block:
    """While it stands, no root that has all of its labels can be created or reauthorized."""

    labels: Mapping[str, str]
    blocked_by: str
    reason: str


def ttl_request(seconds: float | None) -> Json:
    """Refuse a time that would round to 0, which means that a root never expires."""
    if seconds is None:
        return {}
    if not 0 < seconds < math.inf:
        raise Error("INVALID", f"a ttl of {seconds} seconds is not a time to live; pass a positive number, or None")
    return {"ttlMs": math.ceil(1000 * seconds)}


def _place(name: str) -> int:
    """Shards own ranges of the first 16 bits of a name's SHA-256. Names that share 10 nearly always share a shard."""
    return int.from_bytes(hashlib.sha256(name.encode(errors="replace")).digest()[:2], "big") >> 6


def _id_beside(roots: Sequence[Json], pin_suffix: str) -> str:
    """Draw a request id that the first root's shard keeps, so that no other shard's fault holds up the call."""
    stem = secrets.token_urlsafe(16)
    if not roots:
        return stem
    place = _place(str(roots[0]["root"]))
    return next(f"{stem}{n}" for n in itertools.count() if _place(f"{stem}{n}{pin_suffix}") == place)


class LeftOut(enum.Enum):
    """The default of a field that narrows a call. None or "" would not do: an unset variable gives those."""

    LEFT_OUT = "left out"


LEFT_OUT: Final = LeftOut.LEFT_OUT


def narrowing(name: str, value: object) -> Json:
    """Refuse an empty value. A node takes it for none, so the other fields alone would choose more."""
    if value is LEFT_OUT:
        return {}
    if not value:
        raise Error("INVALID", f"{name} is {value!r:.60}; give it a value, or leave it out")
    return {name: value}


def selection_request(
    roots: Sequence[str | RootEpoch],
    labels: Mapping[str, str] | None,
    issuer: str | LeftOut,
    request_id: str,
    pin_suffix: str = "",
) -> Json:
    """A node keeps the call's id with `pin_suffix` after it."""
    epochs = [epoch_request(root) for root in roots]
    request: Json = {"roots": epochs, "requestId": request_id or _id_beside(epochs, pin_suffix)}
    # Beside named roots, labels and an issuer narrow nothing.
    if labels is not None and (labels or not roots):
        request |= narrowing("labels", dict(labels))
    if issuer != "" or not roots:
        request |= narrowing("issuer", issuer)
    return request


def read_expiry(reply: Json) -> datetime:
    try:
        return datetime.fromisoformat(reply["expiresAt"])
    except (KeyError, TypeError, ValueError):
        raise unreadable("expiry") from None


def read_any_revocations(reply: Json) -> list[Revocation]:
    """A block may match no root."""
    return [read_revocation(each) for each in listed(reply, "revocations")]


def read_suspensions(reply: Json) -> list[Suspension]:
    return [
        Suspension(s["root"], s["epoch"], s["number"], s.get("suspendedBy", ""), s.get("reason", ""))
        for s in listed(reply, "suspensions")
    ]


def read_resumed(reply: Json) -> list[RootEpoch]:
    return [RootEpoch(each["root"], each["epoch"]) for each in listed(reply, "resumed")]


def read_blocks(reply: Json, name: str) -> list[Block]:
    return [Block(b["labels"], b.get("blockedBy", ""), b.get("reason", "")) for b in listed(reply, name)]


def listed(reply: Json, name: str) -> list[Json]:
    """A node sends an empty list too, so an answer without one is not a node's."""
    if not isinstance(reply.get(name), list):
        raise unreadable(name)
    return list(reply[name])
