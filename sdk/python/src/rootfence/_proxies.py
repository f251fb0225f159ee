"""Sends a request to a protected API, and turns the proxy's own refusals into errors."""

import json
import random
import ssl
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from email.message import Message
from http.client import HTTPException
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request

from ._client import _RETRY_FOR, _persist
from ._errors import Error
from ._node import parse_url
from ._protected import protected_opener


@dataclass(frozen=True)
class Response:
    """A protected API's own answer, whatever its status."""

    status: int
    headers: Message
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


class Proxies:
    """The proxies of one service. Requests stay with one until it fails."""

    def __init__(self, service: str, urls: str | Sequence[str], tls: ssl.SSLContext | None) -> None:
        self._service = service
        self._urls = [url.removesuffix("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not [parse_url(url) for url in self._urls]:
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
            try:
                answer = opener.open(Request(url + target, body, dict(headers), method=method), timeout=timeout)
            except HTTPError as failure:
                answer = failure
            with answer:
                return Response(answer.status, answer.headers, answer.read())

        def attempt() -> Response:
            chosen = self._chosen
            try:
                response = exchange(self._urls[chosen])
                if "Rootfence-Reason" not in response.headers:
                    return response
                error = _refusal(response)
            except (OSError, HTTPException) as failure:
                error = Error("OUTCOME_UNKNOWN", f"no proxy answered: {failure}")
            if error.kind != "final":
                self._chosen = (chosen + 1) % len(self._urls)
            raise error

        return _persist(attempt, _RETRY_FOR, new_work=True)


def no_proxy(service: str) -> Error:
    return Error("INVALID", f"the service {service!r:.60} has no proxy; name it in the option proxies")


def _refusal(response: Response) -> Error:
    try:
        message = str(response.json()["detail"])
    except (ValueError, KeyError, TypeError):
        message = f"the proxy answered {response.status}"
    return Error(str(response.headers["Rootfence-Reason"]), message)
