"""Sends a request to a protected API, and turns the proxy's own refusals into errors."""

import json
import random
import socket
import ssl
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import closing
from dataclasses import dataclass
from email.message import Message
from http.client import HTTPException, HTTPSConnection
from typing import Any
from urllib.error import HTTPError, URLError
from urllib.parse import quote
from urllib.request import Request

from ._classify import is_read_method
from ._client import _RETRY_FOR, _persist
from ._errors import Error
from ._node import parse_url
from ._protected import PlainConnection, protected_opener
from ._threads import started

KEY_HEADER = "Idempotency-Key"
KEY_HEADERS = {KEY_HEADER, f"X-{KEY_HEADER}"}
# A request waits this many seconds before its proxy is pinged, and the proxy has as long to answer.
_PING = 3.0
_UNREACHED = (ConnectionRefusedError, socket.gaierror)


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


class Proxies:
    """The proxies of one service. Requests stay with one until it fails or falls silent."""

    def __init__(self, service: str, urls: str | Sequence[str], tls: ssl.SSLContext | None) -> None:
        self._service = service
        self._urls = [url.removesuffix("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not [parse_url(url, of_proxy=True) for url in self._urls]:
            raise no_proxy(service)
        self._tls = tls or ssl.create_default_context()
        self._chosen = random.randrange(len(self._urls))

    def send(
        self, token: str, method: str, path: str, body: bytes | None, headers: Mapping[str, str], timeout: float
    ) -> Response:
        if not path.startswith("/"):
            raise Error("INVALID", "the path does not start with a slash; give a path, and not a URL")
        target = quote(path, safe="!$%&'()*+,/:;=?@[]")
        opener = protected_opener(token, self._service, *self._urls, tls=self._tls)

        def exchange(url: str) -> Response:
            request = Request(url + target, body, dict(headers), method=method)
            try:
                answer = opener.open(request, timeout=timeout)
            except HTTPError as failure:
                answer = failure
            except URLError as failure:
                if isinstance(failure.reason, _UNREACHED) and not _is_redirected(request):
                    raise Error("UNAVAILABLE", f"no proxy could be reached: {failure}") from None
                raise
            with answer:
                return Response(answer.status, answer.headers, answer.read(), _is_redirected(request))

        def attempt() -> Response:
            chosen = self._chosen
            try:
                response = self._unless_silent(chosen, exchange)
                if "Rootfence-Reason" not in response.headers:
                    return response
                error = _refusal(response)
                if response.redirected and not is_read_method(method):
                    error = _after_write(error)
            except Error as unsent:
                error = unsent
            except (OSError, HTTPException) as failure:
                error = Error("OUTCOME_UNKNOWN", f"no proxy answered: {failure}")
            if error.kind != "final":
                self._chosen = (chosen + 1) % len(self._urls)
            raise error

        return _persist(attempt, _RETRY_FOR, new_work=True, has_key=bool(headers.keys() & KEY_HEADERS))

    def _unless_silent(self, chosen: int, exchange: Callable[[str], Response]) -> Response:
        """An API may take minutes, but a proxy that runs answers a ping at once."""
        others = self._urls[chosen + 1 :] + self._urls[:chosen]
        if not others:
            return exchange(self._urls[chosen])
        answer = started(lambda: exchange(self._urls[chosen]))
        while not wait([answer], _PING).done:
            signs: list[Future[Any]] = [answer, started(lambda: self._ping(self._urls[chosen], _RETRY_FOR))]
            if wait(signs, _PING, FIRST_COMPLETED).done:
                continue
            if any(self._ping(url, _PING) for url in others) and not any(sign.done() for sign in signs):
                raise TimeoutError("the proxy is silent, and another one answers")
        return answer.result()

    def _ping(self, url: str, timeout: float) -> bool:
        """A server answers OPTIONS * by itself, so the API never sees it."""
        host, port, secure = parse_url(url, of_proxy=True)
        connection = (
            HTTPSConnection(host, port, timeout=timeout, context=self._tls)
            if secure
            else PlainConnection(host, port, timeout=timeout)
        )
        try:
            with closing(connection):
                connection.request("OPTIONS", "*")
                connection.getresponse().close()
        except (OSError, HTTPException):
            return False
        return True


def _is_redirected(request: Request) -> bool:
    """urllib marks a request that has been redirected, and so has reached the API."""
    return hasattr(request, "redirect_dict")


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
