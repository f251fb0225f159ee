"""An HTTP client for a protected API, which sends the token only to the proxy."""

import ssl
from http.client import HTTPConnection, HTTPMessage, HTTPResponse
from typing import IO
from urllib import request as urllib

from ._errors import Error
from ._node import parse_url
from ._token import narrow

# urllib spells every header this way.
_HEADER = "Rootfence-token"


def protected_opener(
    token: str, service: str, *proxy_urls: str, tls: ssl.SSLContext | None = None
) -> urllib.OpenerDirector:
    """Return a urllib opener that sends the service's part of the token only to the proxies at these URLs.

    Any other request goes without it, and so does one that was redirected from elsewhere. The opener speaks only
    HTTP and HTTPS, and uses no forward proxy.
    """
    if not proxy_urls:
        raise Error("INVALID", "no proxy is named; give the URL of at least one")
    opener = urllib.OpenerDirector()
    for handler in (
        _TokenHandler(narrow(token, service), {parse_url(url, of_proxy=True) for url in proxy_urls}),
        _PlainHandler(),
        urllib.HTTPSHandler(context=tls),
        urllib.HTTPErrorProcessor(),
        urllib.HTTPDefaultErrorHandler(),
        urllib.UnknownHandler(),
    ):
        opener.add_handler(handler)
    return opener


class PlainConnection(HTTPConnection):
    """It asks no resolver for a name under localhost, since DNS could lead a token off the machine."""

    def connect(self) -> None:
        name = self.host
        if name.lower().endswith(".localhost"):
            self.host = "localhost"
        try:
            super().connect()
        finally:
            self.host = name


class _PlainHandler(urllib.HTTPHandler):
    def http_open(self, req: urllib.Request) -> HTTPResponse:
        return self.do_open(PlainConnection, req)


class _TokenHandler(urllib.HTTPRedirectHandler):
    """Marks a redirect as unverifiable, in urllib's word, unless the request before it had the token."""

    def __init__(self, token: str, proxies: set[tuple[str, int, bool]]) -> None:
        self._token = token
        self._proxies = proxies

    def http_request(self, request: urllib.Request) -> urllib.Request:
        # A caller may send one Request again with another URL.
        request.unredirected_hdrs.pop(_HEADER, None)
        if not request.unverifiable and self._is_proxy(request):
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

    def _is_proxy(self, request: urllib.Request) -> bool:
        try:
            return parse_url(f"{request.type}://{request.host}", of_proxy=True) in self._proxies
        except Error:
            return False
