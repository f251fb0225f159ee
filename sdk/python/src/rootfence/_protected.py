"""An HTTP client for a protected API, which sends the token only to the proxy."""

import io
import socket
import ssl
from http.client import HTTPException, HTTPMessage, HTTPResponse
from typing import IO, Any
from urllib import request as urllib
from urllib.error import URLError
from urllib.response import addinfourl

import urllib3

from ._errors import Error
from ._http import Failure, Origin, Trust, parse_url, system_trust
from ._pool import Pool
from ._pool_blocking import failures
from ._token import narrow

# A body of up to this length is read at once, so that its connection is used again even if nobody reads it.
_SHORT_BODY = 65536
# urllib spells every header this way.
_HEADER = "Rootfence-token"


def protected_opener(
    token: str, service: str, *proxy_urls: str, tls: ssl.SSLContext | None = None
) -> urllib.OpenerDirector:
    """Return a urllib opener that sends the service's part of the token only to the proxies at these URLs.

    Any other request goes without it, and so does one that was redirected from elsewhere. The opener speaks only
    HTTP and HTTPS, and uses no forward proxy. It keeps its connections to the proxies open, and threads may share it.
    """
    if not proxy_urls:
        raise Error("INVALID", "no proxy is named; give the URL of at least one")
    proxies = {parse_url(url, of_proxy=True) for url in proxy_urls}
    opener = urllib.OpenerDirector()
    for handler in (
        _TokenHandler(narrow(token, service), proxies),
        _Sender(proxies, lambda: tls or system_trust()),
        urllib.HTTPErrorProcessor(),
        urllib.HTTPDefaultErrorHandler(),
        urllib.UnknownHandler(),
    ):
        opener.add_handler(handler)
    return opener


class _Sender(urllib.AbstractHTTPHandler):
    """It keeps its connections to the proxies. Other servers get urllib's own, which serve one request each."""

    http_request = https_request = urllib.AbstractHTTPHandler.do_request_

    def __init__(self, proxies: set[Origin], trust: Trust) -> None:
        super().__init__()
        self._pools = {origin: Pool(origin, trust) for origin in proxies}
        self._trust = trust

    def http_open(self, request: urllib.Request) -> "HTTPResponse | _Answer":
        origin = _origin_of(request)
        if origin not in self._pools:
            if request.type == "https":
                return urllib.HTTPSHandler(context=self._trust()).https_open(request)
            return urllib.HTTPHandler().http_open(request)
        headers = {name.title(): value for name, value in request.header_items()}
        timeout = request.timeout if isinstance(request.timeout, int | float | None) else socket.getdefaulttimeout()
        pool = self._pools[origin].for_blocking()
        try:
            response = pool.open(request.get_method(), request.selector or "/", headers, request.data, timeout)
        except Failure as failure:
            raise URLError(failure.cause) from failure
        return _Answer(response, request.full_url)

    https_open = http_open


class _Answer(addinfourl):
    """It reads as urllib's own answers do."""

    def __init__(self, response: urllib3.BaseHTTPResponse, url: str) -> None:
        headers = HTTPMessage()
        for name, value in response.headers.items():
            headers.set_raw(name, value)
        body: IO[bytes] = io.BufferedReader(_Body(response))
        if response.length_remaining is not None and response.length_remaining <= _SHORT_BODY:
            with body as short:
                body = io.BytesIO(short.read())
        super().__init__(body, headers, url, response.status)
        self.msg = self.reason = response.reason
        self.version = response.version

    def getheader(self, name: str, default: str | None = None) -> str | None:
        return ", ".join(self.headers.get_all(name, ())) if name in self.headers else default

    def getheaders(self) -> list[tuple[str, str]]:
        return self.headers.items()


class _Body(io.RawIOBase):
    """It gives what has come so far, so a stream of events is not held up."""

    def __init__(self, response: urllib3.BaseHTTPResponse) -> None:
        self._response = response

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        try:
            with failures():
                data = self._response.read1(len(buffer))
        except Failure as failure:
            raise failure.cause if isinstance(failure.cause, OSError | HTTPException) else OSError(failure) from None
        buffer[: len(data)] = data
        return len(data)

    def close(self) -> None:
        self._response.close()
        super().close()


class _TokenHandler(urllib.HTTPRedirectHandler):
    """Marks a redirect as unverifiable, in urllib's word, unless the request before it had the token."""

    def __init__(self, token: str, proxies: set[Origin]) -> None:
        self._token = token
        self._proxies = proxies

    def http_request(self, request: urllib.Request) -> urllib.Request:
        # A caller may send one Request again with another URL.
        request.unredirected_hdrs.pop(_HEADER, None)
        if not request.unverifiable and _origin_of(request) in self._proxies:
            request.add_unredirected_header(_HEADER, self._token)
        return request

    https_request = http_request

    def redirect_request(
        self, req: urllib.Request, fp: IO[bytes], code: int, msg: str, headers: HTTPMessage, newurl: str
    ) -> urllib.Request | None:
        redirected = super().redirect_request(req, fp, code, msg, headers, newurl)
        if redirected:
            redirected.unverifiable = _HEADER not in req.unredirected_hdrs
        return redirected


def _origin_of(request: urllib.Request) -> Origin | None:
    """Return nothing for a URL that no proxy can have."""
    try:
        return parse_url(f"{request.type}://{request.host}", of_proxy=True)
    except Error:
        return None
