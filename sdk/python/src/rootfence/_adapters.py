"""Tells a service's own permits from those of pgguard, the proxy and the gateway, which only they can stop."""

import re

from ._messages import Json

# A node of release 0.5.0 lists no adapter, so there the void scope has to tell.
_ADAPTERS_SCOPE = re.compile(
    r"postgres/-?[0-9]+/[0-9A-F]{8}/[0-9]+(/[A-Z2-7]+)?"
    r"|(no key|job only|mcp/(call|check|helpers))?(~moved)?(@[0-9a-f]{16})?"
)


def is_own(permit: Json) -> bool:
    if adapter := permit.get("adapter"):
        return bool(adapter == "own")
    scope = permit.get("voidScope", "")
    return not scope or not _ADAPTERS_SCOPE.fullmatch(scope.partition(" private:")[0])
