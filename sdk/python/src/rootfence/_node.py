"""One attempt at one node, over Connect JSON. A failure is UNAVAILABLE only if no byte of the request left."""

import http.client
import ipaddress
import json
import os
import ssl
from collections import deque
from collections.abc import Callable
from urllib.parse import urlsplit

from ._errors import Error
from ._messages import Json

_MAX_IDLE = 256
_MAX_REPLY = 64 << 20


class Silence(Error):
    """The node did not answer in time."""


class Node:
    """One URL and its idle connections. It uses no proxy and follows no redirect."""

    def __init__(self, url: str, tls: Callable[[], ssl.SSLContext]) -> None:
        self.url = url
        self.failed_at = 0.0
        self.reached = False
        """It has ever taken a connection."""
        self._host, self._port, secure = parse_url(url)
        self._tls = tls if secure else None
        self._idle: deque[http.client.HTTPConnection] = deque()
        self._pid = os.getpid()

    def post(self, method: str, body: bytes, headers: dict[str, str], timeout: float) -> Json:
        try:
            connection = self._reuse(timeout) or self._connect(timeout)
        except OSError as cause:
            failure = Silence if isinstance(cause, TimeoutError) else Error
            raise failure("UNAVAILABLE", f"{self.url} cannot be reached ({cause}); check the URL and CA") from cause
        self.reached, reusable = True, False
        try:
            connection.request("POST", f"/rootfence.v1.{method}", body, {"Content-Type": "application/json", **headers})
            with connection.getresponse() as response:
                reply = response.read(_MAX_REPLY)
                reusable = response.isclosed() and not response.will_close and len(self._idle) < _MAX_IDLE
        except (OSError, http.client.HTTPException) as cause:
            failure = Silence if isinstance(cause, TimeoutError) else Error
            message = f"{self.url} did not answer ({cause!r}); try again with the same key"
            raise failure("OUTCOME_UNKNOWN", message) from cause
        finally:
            if reusable:
                self._idle.append(connection)
            else:
                connection.close()
        if response.will_close and response.status >= 500:
            self.close()  # An edge has sent this client away, and the idle connections may all lead to that edge.
        return self._interpret(response.status, response.getheader("Rootfence-Reason"), reply)

    def close(self) -> None:
        while connection := self._pop():
            connection.close()

    def _pop(self) -> http.client.HTTPConnection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _reuse(self, timeout: float) -> http.client.HTTPConnection | None:
        if self._pid != os.getpid():
            # A forked child that shared its parent's connections would read its parent's answers.
            self.close()
            self._pid = os.getpid()
        while connection := self._pop():
            # Sending on a connection that the node has closed would make the call uncertain for nothing.
            try:
                connection.sock.settimeout(0)
                connection.sock.recv(1)
            except (BlockingIOError, ssl.SSLWantReadError):
                connection.sock.settimeout(timeout)
                return connection
            except OSError:
                pass
            connection.close()
        return None

    def _connect(self, timeout: float) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(self._host, self._port, timeout=timeout, context=self._tls())
            if self._tls
            else http.client.HTTPConnection(self._host, self._port, timeout=timeout)
        )
        try:
            connection.connect()
            if not self._tls and not _is_loopback(connection.sock.getpeername()[0]):
                raise OSError(f"{self._host} is not a loopback address, so it needs https")
        except OSError:
            connection.close()
            raise
        return connection

    def _interpret(self, status: int, reason: str | None, reply: bytes) -> Json:
        try:
            answer = json.loads(reply)
        except (ValueError, RecursionError):
            answer = None
        if reason:
            raise _refusal(reason, answer if isinstance(answer, dict) else {})
        if status != 200 or not isinstance(answer, dict):
            message = f"{self.url} answered {status} with no reason or reply; try again with the same key"
            raise Error("OUTCOME_UNKNOWN", message)
        return answer


def _refusal(reason: str, answer: Json) -> Error:
    message = str(answer.get("message", ""))
    match answer:
        case {"details": [{"debug": dict(details)}, *_]}:
            return Error(reason, message, details)
    return Error(reason, message)


def parse_url(url: str, *, of_proxy: bool = False) -> tuple[str, int, bool]:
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
    return host, port or (443 if secure else 80), secure


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
