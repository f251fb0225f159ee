"""Requests that are awaited, on aiohttp. All of this runs on the package's own event loop."""

import asyncio
import contextvars
import os
import weakref
from dataclasses import dataclass
from typing import Any

import aiohttp
from aiohttp.connector import Connection
from yarl import URL

from ._http import MAX_IDLE_SECONDS, Failure, Origin, Reply, Request, Trust, Unsent, require_loopback
from ._steps import loop

# This is what http.client allows.
_MAX_HEADER = 65536


@dataclass
class _Attempt:
    timeout: float
    deadline: asyncio.Timeout
    is_connected: bool = False

    def note_progress(self) -> None:
        self.deadline.reschedule(asyncio.get_running_loop().time() + self.timeout)


_attempt = contextvars.ContextVar[_Attempt]("rootfence_attempt")


class AwaitedPool:
    def __init__(self, origin: Origin, trust: Trust, foreign: bool) -> None:
        self._origin, self._trust, self._foreign = origin, trust, foreign
        host = f"[{origin.address}]" if ":" in origin.address else origin.address.encode("idna").decode()
        self._server = ("https" if origin.secure else "http", f"{host}:{origin.port}")
        self._session: _Session | None = None

    async def send(self, request: Request) -> Reply:
        # The session is closed once neither this pool nor a call has it.
        session = self._session = self._session or _Session(self._origin, self._trust, self._foreign)
        scheme, authority = self._server
        path, _, query = request.target.partition("?")
        url = URL.build(scheme=scheme, authority=authority, path=path, query_string=query, encoded=True)
        attempt = _Attempt(request.timeout, asyncio.timeout(request.timeout))
        outer = _attempt.set(attempt)
        try:
            async with (
                attempt.deadline,
                session.client.request(
                    request.method, url, data=request.body, headers=request.headers, allow_redirects=False
                ) as response,
            ):
                body = await _read(response.content, attempt, request.max_reply)
        except (aiohttp.ClientError, OSError) as error:
            cause = error.os_error if isinstance(error, aiohttp.ClientConnectorError) else error
            raise (Failure if attempt.is_connected else Unsent)(cause) from error
        finally:
            _attempt.reset(outer)
            del session  # An error's traceback would keep it open.
        headers = [(name.decode("latin-1"), value.decode("latin-1")) for name, value in response.raw_headers]
        return Reply(response.status, headers, body)

    def close_idle(self) -> None:
        self._session = None


async def _read(content: aiohttp.StreamReader, attempt: _Attempt, limit: int | None) -> bytes:
    body = bytearray()
    while not content.at_eof() and (limit is None or len(body) < limit):
        if not content.is_eof():
            attempt.note_progress()
        body += await content.readany()
    return bytes(body)


class _Session:
    def __init__(self, origin: Origin, trust: Trust, foreign: bool) -> None:
        connector = (_Connector if origin.secure or foreign else _LoopbackConnector)(
            ssl=trust() if origin.secure else True,
            limit=0,
            keepalive_timeout=MAX_IDLE_SECONDS,
            resolver=aiohttp.ThreadedResolver(),
            use_dns_cache=False,
        )
        self.client = aiohttp.ClientSession(
            connector=connector,
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            skip_auto_headers=("Accept", "Content-Type"),
            timeout=aiohttp.ClientTimeout(),
            max_line_size=_MAX_HEADER,
            max_field_size=_MAX_HEADER,
        )
        loop.owned.add(self.client)
        closing: Any = weakref.finalize(self, _close, self.client, asyncio.get_running_loop(), os.getpid())
        closing.atexit = False  # A program's own exit handlers may still make calls.


def _close(client: aiohttp.ClientSession, own: asyncio.AbstractEventLoop, pid: int) -> None:
    async def close() -> None:
        await client.close()
        loop.owned.discard(client)

    if pid == os.getpid():
        own.call_soon_threadsafe(loop.start_here, close)


class _Connector(aiohttp.TCPConnector):
    async def connect(self, *args: Any, **kwargs: Any) -> Connection:
        attempt = _attempt.get()
        if attempt.is_connected:
            # aiohttp would repeat a GET, a PUT or a DELETE whose connection has broken.
            raise aiohttp.ClientConnectionError("the connection broke before the answer")
        connection = await super().connect(*args, **kwargs)
        try:
            self.check_peer(connection)
        except OSError:
            connection.close()
            raise
        attempt.is_connected = True
        attempt.note_progress()
        return connection

    def check_peer(self, connection: Connection) -> None:
        pass


class _LoopbackConnector(_Connector):
    def check_peer(self, connection: Connection) -> None:
        peer = connection.transport and connection.transport.get_extra_info("peername")
        require_loopback(peer[0] if peer else "a closed connection")
