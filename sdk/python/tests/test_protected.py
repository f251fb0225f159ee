"""The opener for a protected API."""

import socket
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest import mock

from support import TOKEN, told

from rootfence import Client, narrow, protected_opener


class _Echo(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(f"{self.headers['Host']} {self.headers['Rootfence-Token']}".encode())


class LocalEdgeTest(unittest.TestCase):
    def test_a_name_under_localhost_reaches_no_resolver(self) -> None:
        with HTTPServer(("127.0.0.1", 0), _Echo) as edge:
            threading.Thread(target=edge.handle_request, daemon=True).start()
            host = f"mail.localhost:{edge.server_port}"
            opener = protected_opener(TOKEN, "mail", f"http://{host}")
            with mock.patch("socket.getaddrinfo", wraps=socket.getaddrinfo) as lookup:
                answer = opener.open(f"http://{host}/")
            with answer:
                self.assertEqual(answer.read().decode(), f"{host} {narrow(TOKEN, 'mail')}")
        self.assertEqual([call.args[0] for call in lookup.call_args_list], ["localhost"])

    def test_only_a_proxy_may_have_such_a_name(self) -> None:
        self.assertEqual(told(Client, ["http://mail.localhost:1"]), "INVALID")
        self.assertEqual(told(protected_opener, TOKEN, "mail", "http://localhost.invalid"), "INVALID")
