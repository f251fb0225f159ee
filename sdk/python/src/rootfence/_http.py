"""What both HTTP libraries are given and give back.

A request is sent once. No library follows a redirect, repeats a request, keeps a cookie, decodes a body or uses a
forward proxy. A failure is Unsent only if it came while a new connection was being made.
"""

import functools
import ipaddress
import os
import ssl
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple
from urllib.parse import urlsplit

from ._errors import Error

Trust = Callable[[], ssl.SSLContext]
MAX_IDLE_SECONDS = 50.0
"""Balancers commonly forget a connection after a minute, and not all of them say so."""


class Origin(NamedTuple):
    host: str
    port: int
    secure: bool

    @property
    def address(self) -> str:
        """No resolver is asked for a name under localhost, since DNS could lead a token off the machine."""
        return "localhost" if not self.secure and self.host.endswith(".localhost") else self.host

    @property
    def authority(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host.encode("idna").decode()
        return host if self.port == (443 if self.secure else 80) else f"{host}:{self.port}"


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    """It is sent as it is written."""
    headers: Mapping[str, str]
    body: bytes | None
    timeout: float
    """Seconds for the connection, for the answer's head, and for each part of its body."""
    max_reply: int | None = None


@dataclass(frozen=True)
class Reply:
    status: int
    headers: list[tuple[str, str]]
    body: bytes

    def header(self, lower_name: str) -> str | None:
        return next((value for name, value in self.headers if name.lower() == lower_name), None)


class Failure(Exception):
    """A request got no whole answer. It may have arrived."""

    def __init__(self, cause: BaseException) -> None:
        super().__init__(str(cause) or repr(cause))
        self.cause = cause


class Unsent(Failure):
    """No byte of the request left."""


def system_trust() -> ssl.SSLContext:
    """Loading the system's certificates takes tens of milliseconds, so a process does it once, when it must."""
    return _load_trust(os.environ.get("SSL_CERT_FILE"), os.environ.get("SSL_CERT_DIR"))


@functools.lru_cache(maxsize=1)
def _load_trust(*_places: str | None) -> ssl.SSLContext:
    return ssl.create_default_context()


def parse_url(url: str, *, of_proxy: bool = False) -> Origin:
    """A proxy may also have a name such as crm.localhost, by which a local edge knows the service."""
    # The URL stays out of the message, since it may hold a password.
    malformed = Error("INVALID", "a URL is malformed; use https://HOST:PORT, or http://127.0.0.1:PORT")
    try:
        parts = urlsplit(url)
        host, port = parts.hostname, parts.port
    except ValueError:
        raise malformed from None
    extra = "@" in parts.netloc or " " in url or "#" in url or parts.path not in ("", "/") or parts.query
    if not host or parts.scheme not in ("http", "https") or extra:
        raise malformed
    secure = parts.scheme == "https"
    is_local = host == "localhost" or _is_loopback(host) or (of_proxy and host.endswith(".localhost"))
    if not secure and not is_local:
        raise Error("INVALID", f"{url} would send keys and tokens over the network in plain text; use https")
    return Origin(host, port or (443 if secure else 80), secure)


def require_loopback(peer: str) -> None:
    if not _is_loopback(peer):
        raise OSError(f"{peer} is not a loopback address, so it needs https")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
