"""Reads and narrows tokens: rft1_CLAIMS.AUDIENCE~MAC.AUDIENCE~MAC.CHECKSUM. Dropping MACs needs no key."""

import base64
import re
import zlib
from dataclasses import dataclass

from ._errors import Error

AUTHORITY = "authority"
_PREFIX = "rft1_"
_MAX_BYTES = 8192
_MAX_ROOT = 128
# Cluster, generation, key id and slot come before the length of the root's id.
_GENERATION_AT = 8
_ROOT_LENGTH_AT = _GENERATION_AT + 2 + 2 + 2
_CAVEATS = re.compile(rb"([ -~\t\n]{0,2047}\n)?")
_FORM = re.compile(r"(rft1_([\w-]+)(\.[!-~]*))\.([0-9a-f]{8})", re.ASCII)


@dataclass(frozen=True)
class Token:
    """What a well-formed token says. Nothing in it is verified, and nothing in it is secret."""

    cluster: str
    root: str
    epoch: int
    ordinal: int
    """0 for a root's own token."""
    audiences: tuple[str, ...]
    """Its services, and "authority" if it can spawn."""
    allow: tuple[tuple[str, ...], ...] = ()
    """Its scope, and its ancestors'. A call must match a pattern of each."""

    @property
    def carrier(self) -> str:
        return f"{self.root}/{self.epoch}/{self.ordinal}"


def parse_token(token: str) -> Token:
    """Check a token's form and checksum. The Error is UNAUTHENTICATED or TOO_LARGE."""
    return _split(token)[0]


def has_scoped_keys(token: str) -> bool:
    """Tell whether the id of the carrier's birth root was first created at cluster version 3 or later."""
    return _decode(_split(token)[1].removeprefix(_PREFIX))[_GENERATION_AT] >= 0x80


def narrow(token: str, *services: str) -> str:
    """Return a token that works at these services only, and cannot spawn."""
    if AUTHORITY in services:
        raise Error("INVALID", '"authority" is not a service; name one of the cluster\'s')
    parsed, body, macs = _split(token)
    if not services:
        raise Error("INVALID", "a token needs at least one audience; name a service")
    for service in dict.fromkeys(services):
        if service in macs:
            body += f".{service}~{macs[service]}"
        elif parsed.ordinal == 0:
            raise Error("FORBIDDEN", "a root's token only spawns; spawn a carrier and use its token")
        else:
            raise Error("FORBIDDEN", f"this token does not cover the service {service!r:.60}; use a carrier that does")
    return f"{body}.{_checksum(body)}"


def protected_headers(token: str, service: str, key: str) -> dict[str, str]:
    """Return the headers that make a request to a protected HTTP API one effect of this carrier."""
    narrowed = narrow(token, service)
    if not re.fullmatch(r"[ -~]+", key):
        raise Error("INVALID", "a key in a header must be printable ASCII, and not empty; choose another")
    escaped = key.replace("\\", "\\\\").replace('"', '\\"')
    return {"Rootfence-Token": narrowed, "Idempotency-Key": f'"{escaped}"'}


def _split(token: str) -> tuple[Token, str, dict[str, str]]:
    """Return the claims, the text before the MACs, and each audience's MAC."""
    if len(token.encode(errors="replace")) > _MAX_BYTES:
        raise Error("TOO_LARGE", f"no token is longer than {_MAX_BYTES} bytes; send the token as it was issued")
    if not token.startswith(_PREFIX):
        raise Error("UNAUTHENTICATED", f'the token is missing or does not start with "{_PREFIX}"; use one from spawn')
    form = _FORM.fullmatch(token)
    claims = _decode(form[2]) if form and form[4] == _checksum(form[1]) else b""
    root_length = int.from_bytes(claims[_ROOT_LENGTH_AT : _ROOT_LENGTH_AT + 1])
    end = _ROOT_LENGTH_AT + 1 + root_length + 8
    claims, caveats = claims[:end], claims[end:]
    if not form or len(claims) < end or root_length > _MAX_ROOT or not _CAVEATS.fullmatch(caveats):
        raise Error("UNAUTHENTICATED", "the token is cut short or altered; send it whole, as it was issued")
    macs: dict[str, str] = {}
    for part in form[3].split("."):
        audience, tilde, mac = part.partition("~")
        if tilde:
            macs.setdefault(audience, mac)
    epoch, ordinal = int.from_bytes(claims[-8:-4]), int.from_bytes(claims[-4:])
    root = claims[_ROOT_LENGTH_AT + 1 : -8].decode(errors="replace")
    lines = (line.split("\t") for line in caveats.decode().split("\n"))
    allow = tuple(tuple(patterns) for kind, *patterns in lines if kind == "allow")
    return Token(claims[:8].hex(), root, epoch, ordinal, tuple(macs), allow), _PREFIX + form[2], macs


def _decode(text: str) -> bytes:
    """Return nothing unless the text is the one unpadded base64url spelling of its bytes."""
    if len(text) % 4 == 1:
        return b""
    decoded = base64.urlsafe_b64decode(text + "==")
    return decoded if base64.urlsafe_b64encode(decoded).decode().rstrip("=") == text else b""


def _checksum(body: str) -> str:
    return f"{zlib.crc32(body.encode()):08x}"
