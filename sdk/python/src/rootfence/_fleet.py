"""The values of the calls about whole services, and their JSON forms."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass

from ._lifecycle import listed
from ._messages import Json


@dataclass(frozen=True)
class ServiceSuspension:
    """One key's suspension of one service, or of all."""

    service: str
    all_services: bool
    suspended_by: str
    reason: str
    state: str
    """One of "pending", "draining", "forced" and "acknowledged". It is empty in the answer to a resume."""
    open_permits: int
    observed: tuple[str, ...]
    """Its services at which a request without a token may still land, since they are or were in observe mode."""


def services_request(services: Sequence[str], all_services: bool, request_id: str) -> Json:
    return {"services": list(services), "all": all_services, "requestId": request_id or secrets.token_urlsafe(16)}


def read_service_suspensions(reply: Json) -> list[ServiceSuspension]:
    return [
        ServiceSuspension(
            s["service"], s["all"], s["suspendedBy"], s["reason"], s["state"], s["openPermits"], tuple(s["observed"])
        )
        for s in listed(reply, "suspensions")
    ]
