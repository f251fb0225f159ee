"""Requests that block, on urllib3."""

import contextlib
import http.client
import queue
import time
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any, cast
from urllib.parse import quote, unquote

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

from ._http import MAX_IDLE_SECONDS, Failure, Origin, Reply, Request, Trust, Unsent, require_loopback

_MAX_IDLE = 256


class BlockingPool:
    def __init__(self, origin: Origin, trust: Trust, foreign: bool) -> None:
        self._pool: urllib3.HTTPConnectionPool
        if origin.secure:
            tls = trust()
            name = None if tls.check_hostname else False
            self._pool = _SecurePool(
                origin.address, origin.port, ssl_context=tls, cert_reqs=tls.verify_mode, assert_hostname=cast(Any, name)
            )
        else:
            self._pool = (_PlainPool if foreign else _LoopbackPool)(origin.address, origin.port)

    def send(self, request: Request) -> Reply:
        response = self.open(request.method, request.target, request.headers, request.body, request.timeout)
        with response, failures():
            body = response.read(request.max_reply)
        return Reply(response.status, list(response.headers.items()), body)

    def open(
        self, method: str, target: str, headers: Mapping[str, str], body: Any, timeout: float | None
    ) -> urllib3.BaseHTTPResponse:
        """Return once the answer's head has come. Reading the body to its end gives the connection back."""
        with failures():
            return self._pool.urlopen(
                method,
                "/"
                + quote(target, safe=""),  # urllib3 respells a target, but not this form, which `putrequest` undoes.
                body,
                headers,
                retries=False,
                redirect=False,
                assert_same_host=False,
                timeout=timeout,
                preload_content=False,
                decode_content=False,
            )

    def close_idle(self) -> None:
        cast(_Idle, self._pool.pool).close()


@contextlib.contextmanager
def failures() -> Iterator[None]:
    try:
        yield
    except (urllib3.exceptions.HTTPError, http.client.HTTPException, OSError) as error:
        raise Failure(_first_cause(error)) from error


def _first_cause(error: BaseException) -> BaseException:
    """Return the error of the socket or of the parser, which urllib3 has wrapped."""
    while isinstance(error, urllib3.exceptions.HTTPError) and error.__cause__:
        error = error.__cause__
    return error


class _Connection(HTTPConnection):
    def connect(self) -> None:
        try:
            super().connect()
            self.check_peer()
        except (urllib3.exceptions.HTTPError, OSError, ValueError) as error:
            self.close()
            raise Unsent(_first_cause(error)) from error

    def check_peer(self) -> None:
        pass

    def putrequest(self, method: str, url: str, skip_host: bool = False, skip_accept_encoding: bool = False) -> None:
        super().putrequest(method, unquote(url[1:]), skip_host, skip_accept_encoding)


class _LoopbackConnection(_Connection):
    def check_peer(self) -> None:
        require_loopback(self.sock.getpeername()[0])


class _SecureConnection(_Connection, HTTPSConnection):
    pass


class _Idle:
    """Stands in for urllib3's queue. It lets idle connections expire, and has no lock that a fork could copy held."""

    def __init__(self, _size: int) -> None:
        self._connections: deque[tuple[float, HTTPConnection]] = deque()

    def put(self, connection: HTTPConnection | None, block: bool = False) -> None:
        if connection and len(self._connections) < _MAX_IDLE:
            self._connections.append((time.monotonic(), connection))
        elif connection:
            connection.close()

    def get(self, block: bool = False, timeout: float | None = None) -> HTTPConnection:
        try:
            while True:
                since, connection = self._connections.pop()
                if time.monotonic() - since < MAX_IDLE_SECONDS:
                    return connection
                connection.close()
        except IndexError:
            raise queue.Empty from None

    def close(self) -> None:
        with contextlib.suppress(queue.Empty):
            while True:
                self.get().close()


class _PlainPool(urllib3.HTTPConnectionPool):
    QueueCls = cast(Any, _Idle)
    ConnectionCls = cast(Any, _Connection)


class _LoopbackPool(_PlainPool):
    ConnectionCls = cast(Any, _LoopbackConnection)


class _SecurePool(urllib3.HTTPSConnectionPool):
    QueueCls = cast(Any, _Idle)
    ConnectionCls = cast(Any, _SecureConnection)
