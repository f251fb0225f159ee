"""The busiest callers of the last minute, and their JSON form."""

from collections.abc import Mapping
from dataclasses import dataclass

from ._messages import Json, unreadable


@dataclass(frozen=True)
class Traffic:
    """The last minute of one service, one epoch or one carrier. Its numbers are approximate."""

    services: tuple[str, ...]
    """Those that were called. A service's row has only itself."""
    root: str
    epoch: int
    carrier: str
    name: str
    """The carrier's name. It and `state`, which is a root's, are empty if the authority did not give them in time."""
    state: str
    effects: float
    refusals: float
    reasons: Mapping[str, float]
    """The refusals by reason."""
    effect_rates: tuple[float, ...]
    """Effects a second in each of twelve periods of 5 s, oldest first."""
    refusal_rates: tuple[float, ...]


@dataclass(frozen=True)
class Top:
    """The busiest services, roots and carriers, each with the busiest first."""

    services: tuple[Traffic, ...]
    roots: tuple[Traffic, ...]
    carriers: tuple[Traffic, ...]
    unreachable: tuple[str, ...]
    """The nodes that gave no counts. The calls that they served are missing."""


def read_top(reply: Json) -> Top:
    try:
        return Top(
            services=tuple(map(_read_traffic, reply.get("services", ()))),
            roots=tuple(map(_read_traffic, reply.get("roots", ()))),
            carriers=tuple(map(_read_traffic, reply.get("carriers", ()))),
            unreachable=tuple(reply.get("unreachable", ())),
        )
    except (KeyError, TypeError, ValueError, AttributeError):
        raise unreadable("list of the busiest") from None


def _read_traffic(t: Json) -> Traffic:
    return Traffic(
        services=tuple(t["services"]),
        root=t.get("root", ""),
        epoch=t.get("epoch", 0),
        carrier=t.get("carrier", ""),
        name=t.get("name", ""),
        state=t.get("state", ""),
        effects=float(t.get("effects", 0)),
        refusals=float(t.get("refusals", 0)),
        reasons={reason: float(refusals) for reason, refusals in t.get("reasons", {}).items()},
        effect_rates=tuple(map(float, t["effectRates"])),
        refusal_rates=tuple(map(float, t["refusalRates"])),
    )
