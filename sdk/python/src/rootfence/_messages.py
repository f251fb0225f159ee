"""The values that calls take and return, and their JSON forms."""

import base64
import hashlib
import uuid
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Literal

from ._errors import Error

Json = dict[str, Any]
Sink = Callable[[str, Json], Json]
"""Makes one attempt at a Sink method of one service. It returns within seconds, or raises Error."""
AnswerKind = Literal[
    "not_sent", "done", "refusal", "send_again", "final_failure", "started", "doubtful_failure", "no_answer"
]
"""What the holder of a permit saw of its request. Each but not_sent and no_answer needs a whole answer."""


@dataclass(frozen=True)
class Receipt:
    """The first and only answer to one key of a carrier at a service."""

    id: str
    outcome: str
    """One of committed, declined, refused, read, unknown and abandoned. Or not_processed, after which the key runs
    again, or open, while the request may still land."""
    root: str
    epoch: int
    result: bytes
    external_ref: str
    attempt_id: str
    replayed: bool
    """An earlier call or attempt made the effect."""
    declaration: str = ""
    """The owner's declaration that the outcome relies on."""
    settled_by: str = ""
    """The name of the key of the person on whose word the outcome stands."""
    note: str = ""


@dataclass(frozen=True)
class Attempt:
    """One try at an external effect, made while its permit is open."""

    id: str
    """Shared with no other attempt. Give it to the upstream as a unique key."""
    carrier: str
    key: str
    operation: str
    upstream_key: str = ""
    """An idempotency key for the upstream, which stays the same across a retry, a sibling and a new epoch."""
    void_scope: str = ""
    """As given to Guard.run."""
    external_ref: str = ""
    """For a resolver: what the holder kept when it left the permit open, such as a task's id."""
    holder_state: str = ""
    """For a resolver: alive, silent or stopped. Only a holder that has stopped is known to send no more."""


class NoStatus(int):
    """The status of a result that gives none. A plain 0 is what some HTTP clients report when no answer came."""


_NO_STATUS = NoStatus()


@dataclass(frozen=True)
class Result:
    """What the upstream answered. The receipt keeps it. A field over its limit is logged and left out."""

    body: bytes | str = b""
    """At most 66 KiB."""
    external_ref: str = ""
    """The upstream's own name for the effect: at most 1,024 bytes of plain text."""
    status: int = _NO_STATUS
    """The HTTP status or JSON-RPC error code of an answer that was read to its end. 0 says that no answer came."""
    kind: AnswerKind | None = None
    """By default, that of the status, and done if there is no status."""
    headers: Iterable[tuple[str, str]] = ()
    """Such as response.headers.items(). They count for Retry-After and a --not-sent-header, and are not kept."""


@dataclass(frozen=True)
class Resolution:
    """What a resolver found."""

    outcome: Literal["committed", "refused", "failed", "unknown", "open"]
    """committed or refused: the upstream has finished, with yes or no. failed: the attempt is void. unknown: it can
    no longer land, and left no trace. open: the upstream is still at work."""
    result: Result | None = None


def upstream_key(holder: str, service: str, carrier: str, key: str, payload_digest: bytes) -> str:
    """The end of the holder says which calls share the key, so that a resolver derives the one that was sent."""
    # No name and no key holds a zero byte.
    scope = carrier.rsplit("/", 2)[0]
    if holder.endswith("~s~g"):
        scope = f"{service}\0{scope}"
    elif holder.endswith("~c~g"):
        scope = f"{service}\0\0{carrier}"
    names = f"rootfence upstream key\0{scope}\0{key}\0"
    digest = hashlib.sha256(names.encode() + payload_digest).digest()
    return str(uuid.UUID(bytes=digest[:16], version=4))


def to_bytes(data: bytes | str) -> bytes:
    return data.encode() if isinstance(data, str) else data


def to_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def unreadable(what: str) -> Error:
    return Error("OUTCOME_UNKNOWN", f"the node's answer has no readable {what}; check its URL and version")


def read_receipt(reply: Json) -> Receipt:
    try:
        r = reply["receipt"]
        return Receipt(
            id="" if r["outcome"] == "open" else r["id"],
            outcome=r["outcome"],
            root=r.get("root", ""),
            epoch=r.get("epoch", 0),
            result=base64.b64decode(r.get("result", "")),
            external_ref=r.get("externalRef", ""),
            attempt_id=r.get("attemptId", ""),
            replayed=reply.get("replayed") is True,
            declaration=r.get("declaration", ""),
            settled_by=r.get("settledBy", ""),
            note=r.get("note", ""),
        )
    except (KeyError, TypeError, ValueError):
        raise unreadable("receipt") from None
