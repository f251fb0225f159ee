"""Sends a request to a protected API, and turns the proxy's own refusals into errors."""

import json
import random
import ssl
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from email.message import Message
from http.client import HTTPMessage
from typing import Any
from urllib.parse import quote, urljoin, urlsplit

from ._classify import is_read_method
from ._client import _RETRY_FOR, _persist
from ._errors import Error
from ._http import Failure, Origin, Reply, Request, Unsent, parse_url, system_trust
from ._pool import Pool
from ._steps import any_ends, started

TOKEN_HEADER = "Rootfence-Token"
KEY_HEADERS = {"Idempotency-Key", "X-Idempotency-Key"}
# A request waits this many seconds before its proxy is pinged, and the proxy has as long to answer.
_PING = 3.0
_MAX_REDIRECTS = 10
_BODY_HEADERS = ("Content-Length", "Content-Type")
_PRIVATE_HEADERS = (TOKEN_HEADER, "Authorization", "Cookie", "Host")
_SAFE_IN_TARGET = "!$%&'()*+,/:;=?@[]"


@dataclass(frozen=True)
class Response:
    """A protected API's own answer, whatever its status."""

    status: int
    headers: Message
    body: bytes
    redirected: bool = False
    """It answers the request that a redirect led to."""

    def json(self) -> Any:
        return json.loads(self.body)


class _Proxy:
    """One URL. Without `tls`, it trusts what the client trusts, and turns to the system's authorities if that fails."""

    def __init__(self, url: str, tls: ssl.SSLContext | None, clients_tls: ssl.SSLContext | None) -> None:
        self.origin = parse_url(url, of_proxy=True)
        self._pool = Pool(self.origin, lambda: tls or clients_tls or system_trust())
        self._fallback = Pool(self.origin, system_trust) if clients_tls and not tls else None

    async def send(self, request: Request) -> Reply:
        pool, fallback = self._pool, self._fallback
        try:
            return await pool.send(request)
        except Unsent as failure:
            if not fallback or not isinstance(failure.cause, ssl.SSLCertVerificationError):
                raise
            self._pool, self._fallback = fallback, pool
        except Failure:
            pool.close()  # What broke this connection has probably broken the idle ones too.
            raise
        return await fallback.send(request)

    async def ping(self, timeout: float) -> bool:
        """A server answers OPTIONS * by itself, so the API never sees it."""
        try:
            await self.send(Request("OPTIONS", "*", {}, None, timeout))
        except Failure:
            return False
        return True


class Proxies:
    """The proxies of one service. Requests stay with one until it fails or falls silent."""

    def __init__(
        self, service: str, urls: str | Sequence[str], tls: ssl.SSLContext | None, clients_tls: ssl.SSLContext | None
    ) -> None:
        self._proxies = [_Proxy(url, tls, clients_tls) for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._proxies:
            raise no_proxy(service)
        self._tls = tls
        self._chosen = random.randrange(len(self._proxies))

    async def send(
        self, method: str, path: str, body: bytes | None, headers: Mapping[str, str], timeout: float
    ) -> Response:
        """The headers have the token, and their names are in title case."""
        if not path.startswith("/"):
            raise Error("INVALID", "the path does not start with a slash; give a path, and not a URL")
        if body is not None:
            headers = {"Content-Type": "application/x-www-form-urlencoded", **headers}
        request = Request(method, quote(path, safe=_SAFE_IN_TARGET), headers, body, timeout)

        async def attempt() -> Response:
            chosen = self._chosen
            try:
                response = await self._unless_silent(chosen, request)
                if "Rootfence-Reason" not in response.headers:
                    return response
                error = _refusal(response)
                if response.redirected and not is_read_method(method):
                    error = _after_write(error)
            except Unsent as failure:
                error = Error("UNAVAILABLE", f"no proxy could be reached ({failure}); check the URL and CA")
            except Failure as failure:
                error = Error("OUTCOME_UNKNOWN", f"no proxy answered: {failure}")
            if error.kind != "final":
                self._chosen = (chosen + 1) % len(self._proxies)
            raise error

        return await _persist(attempt, _RETRY_FOR, new_work=True, has_key=bool(headers.keys() & KEY_HEADERS))

    async def _unless_silent(self, chosen: int, request: Request) -> Response:
        """An API may take minutes, but a proxy that runs answers a ping at once."""
        proxy, others = self._proxies[chosen], self._proxies[chosen + 1 :] + self._proxies[:chosen]
        if not others:
            return await self._follow(proxy, request)
        answer = started(lambda: self._follow(proxy, request))
        while not await any_ends([answer], _PING):
            ping = started(lambda: proxy.ping(_RETRY_FOR))
            if await any_ends([answer, ping], _PING):
                continue
            for other in others:
                if await other.ping(_PING) and not answer.done() and not ping.done():
                    raise Failure(TimeoutError("the proxy is silent, and another one answers"))
        return answer.result()

    async def _follow(self, proxy: _Proxy, request: Request) -> Response:
        """Send a request, and follow its redirects. The token goes along only until one leads away from the proxies."""
        origin, reply, hops = proxy.origin, await proxy.send(request), 0
        while hops < _MAX_REDIRECTS and (redirect := _redirect(origin, request, reply)):
            (origin, request), hops = redirect, hops + 1
            known = next((proxy for proxy in self._proxies if proxy.origin == origin), None)
            if not known:
                request = replace(request, headers=_without(request.headers, _PRIVATE_HEADERS))
            try:
                reply = await (known or Pool(origin, lambda: self._tls or system_trust(), foreign=True)).send(request)
            except Unsent as failure:
                raise Failure(failure.cause) from failure  # The first request has reached the API.
        headers = HTTPMessage()
        for name, value in reply.headers:
            headers.set_raw(name, value)
        return Response(reply.status, headers, reply.body, hops > 0)


def _redirect(origin: Origin, request: Request, reply: Reply) -> tuple[Origin, Request] | None:
    """Return the request to which an answer leads. A write is never sent again, so only a POST goes on, as a GET."""
    is_read = request.method in ("GET", "HEAD") and reply.status in (301, 302, 303, 307, 308)
    is_post = request.method == "POST" and reply.status in (301, 302, 303)
    if not (is_read or is_post) or not (location := reply.header("location")):
        return None
    base = f"{'https' if origin.secure else 'http'}://{origin.authority}{request.target}"
    try:
        url = urlsplit(urljoin(base, quote(location, safe=_SAFE_IN_TARGET + "#", encoding="latin-1")))
        secure = url.scheme == "https"
        to = Origin((url.hostname or "").encode("idna").decode(), url.port or (443 if secure else 80), secure)
    except ValueError:
        return None
    if url.scheme not in ("http", "https") or not to.host:
        return None
    target = (url.path or "/") + (f"?{url.query}" if url.query else "")
    headers = _without(request.headers, _BODY_HEADERS)
    return to, Request("GET" if is_post else request.method, target, headers, None, request.timeout)


def _without(headers: Mapping[str, str], names: Sequence[str]) -> dict[str, str]:
    return {name: value for name, value in headers.items() if name not in names}


def _after_write(refusal: Error) -> Error:
    reason = "ANSWER_UNAVAILABLE" if refusal.kind == "final" else "OUTCOME_UNKNOWN"
    error = Error(reason, f"the API got the write, and the request to which it redirected got {refusal}")
    error.__cause__ = refusal
    return error


def no_proxy(service: str) -> Error:
    return Error("INVALID", f"the service {service!r:.60} has no proxy; name it in the option proxies")


def _refusal(response: Response) -> Error:
    try:
        message = str(response.json()["detail"])
    except (ValueError, KeyError, TypeError):
        message = f"the proxy answered {response.status}"
    return Error(str(response.headers["Rootfence-Reason"]), message)
