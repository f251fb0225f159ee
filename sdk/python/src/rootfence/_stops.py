"""The stop of one carrier, and its JSON form."""

from dataclasses import dataclass

from ._messages import Json, unreadable


@dataclass(frozen=True)
class Stop:
    """What a stop is about. It withdraws one epoch's authority from a carrier and its descendants."""

    root: str
    epoch: int
    carrier: str
    name: str


def read_stop(reply: Json | None) -> Stop | None:
    return Stop(reply["root"], reply["epoch"], reply["carrier"], reply.get("name", "")) if reply else None


def read_finished(reply: Json) -> str:
    if not isinstance(carrier := reply.get("carrier"), str) or not carrier:
        raise unreadable("carrier")
    return carrier
