"""The calls of agents, issuers and revokers. A retry repeats the same request, so it cannot act twice."""

import os
import secrets
import ssl
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal, Self, TypeVar

from ._cluster import Cluster
from ._credential import Credential
from ._errors import Error, retry
from ._fleet import ServiceSuspension, read_service_suspensions, services_request
from ._guard import Guard
from ._lifecycle import (
    LEFT_OUT,
    Block,
    LeftOut,
    Suspension,
    narrowing,
    read_any_revocations,
    read_blocks,
    read_expiry,
    read_resumed,
    read_suspensions,
    selection_request,
    ttl_request,
)
from ._lock import take_lock
from ._messages import Json, Receipt, read_receipt, to_bytes, unreadable
from ._oversight import (
    Activity,
    Incident,
    IncidentList,
    milliseconds,
    read_activity,
    read_bundle,
    read_incident,
    read_incidents,
)
from ._renewals import ordered_renewal
from ._roots import (
    Certificate,
    NotAcknowledged,
    PartlyRebound,
    Rebound,
    Revocation,
    RootEpoch,
    RootGrant,
    epoch_request,
    read_certificate,
    read_grant,
    read_rebound,
    read_revocation,
    read_revocations,
)
from ._steps import blocking, run_blocking
from ._stops import read_finished
from ._token import AUTHORITY, narrow, parse_token
from ._top import Top, read_top

T = TypeVar("T")
_MAX_PAYLOAD = 1 << 20
_RETRY_FOR = 30.0
# A revoke waits in short steps, so that a silent node is left soon.
_REVOKE_STEP = 1.0


@dataclass(frozen=True)
class CarrierSpec:
    name: str
    """Unique under its parent. Spawning it again gives the same carrier."""
    services: Sequence[str]
    kind: Literal["task", "job", "callback", "reservation", "call", "step"] = "task"
    allow: Sequence[str] | None = None
    """The only calls that it and its descendants may make, such as "POST /v1/mail/*" or "tool:read_*".
    By default it has its parent's scope. An empty list is INVALID."""


def _spell(spec: CarrierSpec) -> Json:
    spelled: Json = {"name": spec.name, "kind": spec.kind, "services": list(spec.services)}
    if spec.allow is None:
        return spelled
    allow = [spec.allow] if isinstance(spec.allow, str) else list(spec.allow)
    if not allow:
        # On the wire it would be no scope, and so the parent's whole scope.
        raise Error("INVALID", "allow is empty; name the calls, or leave it out to give the parent's scope")
    return spelled | {"allow": allow}


@dataclass(frozen=True)
class Carrier:
    id: str
    token: str = field(repr=False)


class Client:
    """A cluster, found from one or more of its nodes on the first call. Threads may share it.

    An agent needs no `key`. `tls` is for https nodes, and trusts the system's certificate authorities by default.
    `key_file` has an API key or an identity's token. It is read again at most once a second, so it may be replaced.
    """

    _tls: ssl.SSLContext | None = None

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        key: str = "",
        key_file: str | os.PathLike[str] | None = None,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self._tls = tls
        self._key = Credential(key, key_file)
        self._cluster = Cluster([urls] if isinstance(urls, str) else urls, tls)

    @blocking
    async def spawn(self, token: str, *carriers: CarrierSpec, retry_for: float = _RETRY_FOR) -> list[Carrier]:
        """Create all of the carriers under the token's, or none. They come back in the same order."""
        parse_token(token)
        specs = [_spell(c) for c in carriers]
        request = {"token": token, "carriers": specs}

        def read(reply: Json) -> list[Carrier]:
            try:
                return [Carrier(c["id"], c["token"]) for c, _ in zip(reply["carriers"], specs, strict=True)]
            except (KeyError, TypeError, ValueError):
                raise unreadable("carriers") from None

        attempt = _reading(lambda: self._cluster.attempt(AUTHORITY, "Authority/Spawn", request), read)
        return await _persist(attempt, retry_for, new_work=True)

    @blocking
    async def commit(
        self, token: str, service: str, key: str, payload: bytes | str = b"", *, retry_for: float = _RETRY_FOR
    ) -> Receipt:
        """Make an effect, at most once for each key of a carrier. Look at the outcome: the service may decline.

        No attempt starts after `retry_for` seconds, so 0 makes just one.
        """
        data = to_bytes(payload)
        if len(data) > _MAX_PAYLOAD:
            raise Error("TOO_LARGE", f"the payload has {len(data)} bytes; send at most {_MAX_PAYLOAD}")
        request = {"token": narrow(token, service), "key": key, "payload": data}
        attempt = _reading(lambda: self._cluster.attempt(service, "Sink/Commit", request), read_receipt)
        return await _persist(attempt, retry_for, new_work=True)

    @blocking
    async def create_root(
        self,
        root: str,
        services: Sequence[str],
        *,
        labels: Mapping[str, str] | None = None,
        ttl: float | None = None,
        retry_for: float = _RETRY_FOR,
    ) -> RootGrant:
        """Create a root, or get a live one's token again. The client's key needs the issuer role.

        With `ttl`, it is revoked after that many seconds unless it is renewed.
        """
        request = {"root": root, "services": list(services), "labels": dict(labels or {}), **ttl_request(ttl)}
        return await _persist(self._attempt("CreateRoot", request, read_grant), retry_for)

    @blocking
    async def reauthorize(self, revoked: RootEpoch, *, retry_for: float = _RETRY_FOR) -> RootGrant:
        """Start the epoch after a revoked one. The client's key needs the issuer role."""
        request = {"root": revoked.root, "afterEpoch": revoked.epoch}
        return await _persist(self._attempt("Reauthorize", request, read_grant), retry_for)

    @blocking
    async def renew(self, root: RootEpoch, *, ttl: float | None = None, retry_for: float = _RETRY_FOR) -> datetime:
        """Let a root live for `ttl` seconds from now, or as long as at its creation, and return when it expires.

        The client's key needs the issuer role. REVOKED means that it came too late.
        """
        request = ordered_renewal({**epoch_request(root), **ttl_request(ttl)})
        return await _persist(self._attempt("Renew", request, read_expiry), retry_for)

    @blocking
    async def finish(self, token: str, *, retry_for: float = _RETRY_FOR) -> Revocation:
        """End a run with its root's own token, and no key. It is a revoke, and returns and raises as that does."""
        parse_token(token)
        return (await self._acknowledged("Finish", {"token": token}, read_revocations, retry_for))[0]

    @blocking
    async def finish_carrier(self, token: str, *, retry_for: float = _RETRY_FOR) -> str:
        """Record that the token's carrier has ended its work, so it may be sealed. Return its id. Needs no key."""
        parse_token(token)
        return await _persist(self._attempt("FinishCarrier", {"token": token}, read_finished), retry_for)

    @blocking
    async def is_revoked(self, token: str) -> bool:
        """Ask once whether the token's carrier is known to be revoked. False does not say that it may act."""
        parse_token(token)
        return (await self._authority("CheckCarrier", {"token": token})).get("revoked") is True

    @blocking
    async def rebind(self, *carriers: str, to: RootEpoch, retry_for: float = _RETRY_FOR) -> Rebound:
        """Put carriers, named by id, under another root too. The client's key needs the issuer role.

        If only some are rebound, the error is a PartlyRebound.
        """
        request = {"carriers": carriers, "toRoot": to.root, "toEpoch": epoch_request(to)["epoch"]}

        async def attempt() -> Rebound:
            try:
                return read_rebound(await self._authority("Rebind", request))
            except Error as error:
                if not error.details.get("rebound"):
                    raise
                # A retryable reason would say that nothing happened.
                reason = error.reason if error.kind == "final" else "OUTCOME_UNKNOWN"
                raise PartlyRebound(reason, error.message, error.details) from None

        return await _persist(attempt, retry_for)

    @blocking
    async def revoke(
        self,
        *roots: str | RootEpoch,
        reason: str,
        labels: Mapping[str, str] | None = None,
        issuer: str | LeftOut = LEFT_OUT,
        block: bool = False,
        request_id: str = "",
        retry_for: float = _RETRY_FOR,
    ) -> list[Revocation]:
        """Revoke these roots, or all that match `labels` and `issuer`. The client's key needs the revoker role.

        It returns only once all are acknowledged. Look at each one's `rebound` and `indeterminate`. NotAcknowledged
        means FORCED, or still PENDING after `retry_for` seconds, and the revoke then goes on in the cluster.
        A later call with the same `request_id` means the same epochs, whatever has been created since.
        With `block`, no root with the `labels` can be created until `unblock`, and none need match yet.
        """
        request = {**selection_request(roots, labels, issuer, request_id), "reason": reason}
        if roots and not request_id and not any(isinstance(root, str) for root in roots):
            del request["requestId"]  # Exact epochs need none, and the answer would wait for the id's shard.
        if block:
            return await self._acknowledged("Revoke", {**request, "block": True}, read_any_revocations, retry_for)
        return await self._acknowledged("Revoke", request, read_revocations, retry_for)

    @blocking
    async def revoke_carrier(self, carrier: str, *, reason: str, retry_for: float = _RETRY_FOR) -> list[Revocation]:
        """Stop the carrier with this id and its descendants, and let the rest of its root run on.

        It returns and raises as `revoke` does, with one Revocation for each root that has held the carrier.
        """
        return await self._acknowledged(
            "RevokeCarrier", {"carrier": carrier, "reason": reason}, read_revocations, retry_for
        )

    @blocking
    async def unblock(self, labels: Mapping[str, str], *, retry_for: float = _RETRY_FOR) -> list[Block]:
        """Lift the block of exactly these labels, and return the others that still refuse a root with them.

        This and the next two calls need the revoker role.
        """
        request = {"labels": dict(labels), "requestId": secrets.token_urlsafe(16)}
        return await _persist(
            self._attempt("Unblock", request, lambda reply: read_blocks(reply, "remaining")), retry_for
        )

    @blocking
    async def suspend(
        self,
        *roots: str | RootEpoch,
        reason: str,
        labels: Mapping[str, str] | None = None,
        issuer: str | LeftOut = LEFT_OUT,
        request_id: str = "",
        retry_for: float = _RETRY_FOR,
    ) -> list[Suspension]:
        """Pause roots, named as for `revoke`. It returns once nothing can commit under them until they are resumed.

        NotAcknowledged means that effects may still land. Epochs that are revoked are not in the list.
        """
        request = {**selection_request(roots, labels, issuer, request_id, "\nsuspend"), "reason": reason}
        return await self._acknowledged("Suspend", request, read_suspensions, retry_for)

    @blocking
    async def resume(
        self,
        *roots: str | RootEpoch,
        labels: Mapping[str, str] | None = None,
        issuer: str | LeftOut = LEFT_OUT,
        suspension: int | LeftOut = LEFT_OUT,
        suspended_by: str | LeftOut = LEFT_OUT,
        request_id: str = "",
        retry_for: float = _RETRY_FOR,
    ) -> list[RootEpoch]:
        """Let suspended roots go on, and return those that can act now. It never undoes a revoke.

        It ends your own key's suspensions, or those of the key that `suspended_by` names.
        With one epoch and the number of a `suspension`, it ends that one, whoever made it.
        """
        request = selection_request(roots, labels, issuer, request_id, "\nresume")
        if not isinstance(suspension, int | LeftOut):  # A node would read "0" as none.
            raise Error("INVALID", f"suspension is {suspension!r:.60}; give it a whole number, or leave it out")
        request |= narrowing("suspension", suspension) | narrowing("suspendedBy", suspended_by)
        return await self._acknowledged("Resume", request, read_resumed, retry_for)

    @blocking
    async def suspend_services(
        self,
        *services: str,
        reason: str,
        all_services: bool = False,
        request_id: str = "",
        retry_for: float = _RETRY_FOR,
    ) -> list[ServiceSuspension]:
        """Pause some services, or all. It returns once nothing can commit there, under any root, until the resume.

        NotAcknowledged means that effects may still land.
        """
        request = {**services_request(services, all_services, request_id), "reason": reason}
        return await self._acknowledged("SuspendServices", request, read_service_suspensions, retry_for)

    @blocking
    async def resume_services(
        self,
        *services: str,
        all_services: bool = False,
        suspended_by: str | LeftOut = LEFT_OUT,
        request_id: str = "",
        retry_for: float = _RETRY_FOR,
    ) -> list[ServiceSuspension]:
        """End what `suspend_services` began with the same services, and return the suspensions of other services.

        It ends your own key's suspensions, or those of the key that `suspended_by` names.
        """
        request = services_request(services, all_services, request_id) | narrowing("suspendedBy", suspended_by)
        return await self._acknowledged("ResumeServices", request, read_service_suspensions, retry_for)

    @blocking
    async def list_service_suspensions(self, *, retry_for: float = _RETRY_FOR) -> list[ServiceSuspension]:
        """Say which services are suspended, and how far. The client's key needs the auditor or the revoker role."""
        return await retry(self._attempt("ListServiceSuspensions", {}, read_service_suspensions), retry_for)

    @blocking
    async def list_blocks(self, *, retry_for: float = _RETRY_FOR) -> list[Block]:
        """List the blocks that stand, newest first. The client's key needs the auditor or the revoker role."""
        return await retry(self._attempt("ListBlocks", {}, lambda reply: read_blocks(reply, "blocks")), retry_for)

    @blocking
    async def get_revocation(self, root: str | RootEpoch, *, retry_for: float = _RETRY_FOR) -> Revocation:
        """Say how far a revoke has come. The client's key needs the auditor or the revoker role."""
        request = epoch_request(root)
        return await retry(self._attempt("GetRevocation", request, read_revocation), retry_for)

    @blocking
    async def get_certificate(self, root: str | RootEpoch, *, retry_for: float = _RETRY_FOR) -> Certificate:
        """Fetch a revoked epoch's certificate. The client's key needs the auditor or the revoker role."""
        request = epoch_request(root)
        return await retry(self._attempt("GetCertificate", request, read_certificate), retry_for)

    @blocking
    async def get_activity(
        self, root: str | RootEpoch, *, carrier: str = "", retry_for: float = _RETRY_FOR
    ) -> Activity:
        """Say what a root's carriers, or one of them, have done and are doing, until its revoke is final.

        This and the next four calls need the auditor or the revoker role.
        """
        request = {**epoch_request(root), "carrier": carrier}
        return await retry(self._attempt("GetActivity", request, read_activity), retry_for)

    @blocking
    async def get_top(
        self,
        *,
        service: str = "",
        root: str = "",
        by: Literal["effects", "refusals"] = "effects",
        limit: int = 10,
        retry_for: float = _RETRY_FOR,
    ) -> Top:
        """List the busiest services, roots and carriers of the last minute. The numbers are approximate."""
        request = {"service": service, "root": root, "by": by, "limit": limit}
        return await retry(self._attempt("GetTop", request, read_top), retry_for)

    @blocking
    async def list_incidents(
        self,
        *,
        since: datetime | None = None,
        until: datetime | None = None,
        contains: str = "",
        limit: int = 50,
        retry_for: float = _RETRY_FOR,
    ) -> IncidentList:
        """List past and pending revokes. `contains` is a part of the reason or of the key's name."""
        request = {"sinceMs": milliseconds(since), "untilMs": milliseconds(until), "contains": contains, "limit": limit}
        return await retry(self._attempt("ListIncidents", request, read_incidents), retry_for)

    @blocking
    async def get_incident(self, incident_id: str, *, retry_for: float = _RETRY_FOR) -> Incident:
        """Fetch an incident, with its epochs."""
        return await retry(self._attempt("GetIncident", {"id": incident_id}, read_incident), retry_for)

    @blocking
    async def get_bundle(self, *roots: RootEpoch, title: str = "", retry_for: float = _RETRY_FOR) -> bytes:
        """Fetch the evidence of up to 2,000 final epochs, as a zip file for `rootfence verify`."""
        request = {"roots": [epoch_request(root) for root in roots], "incident": title}
        return await retry(self._attempt("GetBundle", request, read_bundle), retry_for)

    def guard(self, service: str, *, lock_file: str | os.PathLike[str] | None = None) -> Guard:
        """Return a guard for an external service. The client's key needs that service's role.

        The process locks `lock_file` until it ends. The next process to lock that file thus proves this one dead,
        which starts the service's declared time for the permits that this one left open.
        """

        def sink(name: str, request: Json) -> Json:
            return run_blocking(self._cluster.attempt(service, f"Sink/{name}", request, self._key.current()))

        return Guard(service, sink, lock=None if lock_file is None else take_lock(lock_file))

    @blocking
    async def close(self) -> None:
        """Close the idle connections. Close guards first."""
        self._cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def _acknowledged(self, method: str, request: Json, read: Callable[[Json], T], seconds: float) -> T:
        """Repeat a call that may be PENDING."""
        request = {**request, "waitMs": round(1000 * _REVOKE_STEP)}
        unacknowledged: NotAcknowledged | None = None

        async def attempt() -> T:
            nonlocal unacknowledged
            try:
                return read(await self._authority(method, request))
            except Error as error:
                if error.reason in ("PENDING", "FORCED"):
                    unacknowledged = NotAcknowledged(error.reason, error.message, error.details)
                raise

        try:
            return await _persist(attempt, seconds, stops=method in ("Revoke", "Suspend"))
        except Error as error:
            # A later failure must not hide that the roots are already cut or changed, unless that was undone.
            if unacknowledged and error.reason != "OVERRULED":
                raise unacknowledged from error
            raise

    def _attempt(self, method: str, request: Json, read: Callable[[Json], T]) -> Callable[[], Awaitable[T]]:
        return _reading(lambda: self._authority(method, request), read)

    async def _authority(self, method: str, request: Json) -> Json:
        return await self._cluster.attempt(AUTHORITY, f"Authority/{method}", request, self._key.current())


def _reading(send: Callable[[], Awaitable[Json]], read: Callable[[Json], T]) -> Callable[[], Awaitable[T]]:
    """A reply that cannot be read fails its attempt, which is then repeated."""

    async def attempt() -> T:
        return read(await send())

    return attempt


async def _persist(
    attempt: Callable[[], Awaitable[T]],
    seconds: float,
    *,
    stops: bool = False,
    new_work: bool = False,
    has_key: bool = True,
) -> T:
    """Repeat a call that changes something. Its error speaks for all the attempts.

    A call that `stops` exact epochs does so also if it cannot check its request id.
    A call without a key is not repeated once it may have taken effect.
    """
    uncertain = False

    @blocking
    async def again(error: Error) -> bool:
        nonlocal uncertain
        uncertain = uncertain or error.kind == "unknown"
        return error.kind != "final" and error.reason != "SUSPENDED" and (has_key or not uncertain)

    try:
        return await retry(attempt, seconds, again, new_work=new_work)
    except Error as error:
        # These come from the key's or the request's own record, so they hold for the earlier attempts too.
        holds = error.reason in ("REVOKED", "OVERRULED") or (error.reason == "KEY_REUSED" and not stops)
        if not uncertain or error.kind == "unknown" or holds:
            raise
        message = f"an earlier attempt may have taken effect, and the last one got {error}"
        raise Error("OUTCOME_UNKNOWN", message) from error
