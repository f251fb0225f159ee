"""Calls through a proxy, each on both HTTP libraries."""

import asyncio
import os
import socket
import subprocess
import sys
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from unittest import mock
from urllib.error import HTTPError
from urllib.request import Request

from support import TOKEN, told

from rootfence import Client, Response, Runs, Work, narrow, protected_opener


class Seen(NamedTuple):
    method: str
    target: str
    headers: dict[str, str]
    body: bytes


Answer = Callable[["_Handler"], object]


class Server(ThreadingHTTPServer):
    """Gives the answers in turn, and then 200."""

    request_queue_size = 256

    def __init__(self, *answers: Answer) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.answers = list(answers)
        self.seen: list[Seen] = []
        self.connections: list[socket.socket] = []
        self.closed = threading.Semaphore(0)
        self.on_ping: Callable[[], object] = lambda: None
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def handle_error(self, *_: object) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Server

    def setup(self) -> None:
        super().setup()
        self.server.connections.append(self.connection)

    def finish(self) -> None:
        super().finish()
        self.server.closed.release()

    def serve(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "*":
            self.server.on_ping()
            self.reply(200)
            return
        self.server.seen.append(Seen(self.command, self.path, dict(self.headers), body))
        (self.server.answers.pop(0) if self.server.answers else status(200))(self)

    do_GET = do_POST = do_PUT = do_HEAD = do_OPTIONS = serve  # noqa: N815

    def reply(self, code: int, **headers: str) -> None:
        self.send_response_only(code)
        for name, value in {"Content-Length": "2", **headers}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(b"ok")


def status(code: int, **headers: str) -> Answer:
    return lambda handler: handler.reply(code, **headers)


def hang_up(handler: _Handler) -> None:
    handler.close_connection = True


def cut_short(handler: _Handler) -> None:
    handler.reply(200, **{"Content-Length": "9"})
    hang_up(handler)


def closed_port(test: unittest.TestCase) -> str:
    bound = test.enterContext(socket.socket())
    bound.bind(("127.0.0.1", 0))
    return f"http://127.0.0.1:{bound.getsockname()[1]}"


def work_at(*urls: str) -> Work:
    return Runs(Client("http://127.0.0.1:1"), proxies={"mail": urls}).work_of(TOKEN, "wait")


class BlockingTest(unittest.TestCase):
    awaits = False

    def start(self, *answers: Answer) -> Server:
        proxy = self.enterContext(Server(*answers))
        self.work = work_at(proxy.url)
        return proxy

    def request(self, method: str = "POST", path: str = "/", **options: Any) -> Response:
        return self.work.request("mail", method, path, **options)

    def test_calls_share_a_connection(self) -> None:
        proxy = self.start(status(404), status(500))
        statuses = [self.request(method, key="k").status for method in ("POST", "PUT", "HEAD", "GET")]
        self.assertEqual((statuses, len(proxy.connections)), ([404, 500, 200, 200], 1))

    def test_a_request_and_its_answer_are_passed_on_as_they_are(self) -> None:
        proxy = self.start(status(201, Set_Cookie="a=b", Content_Encoding="gzip"))
        for _ in range(2):
            answer = self.request("POST", "/a/../b%2fc d?e[f]=%zz", body="tea", key="k", headers={"x-own": "1"})
            if answer.status == 201:
                self.assertEqual((answer.headers["set-cookie"], answer.body), ("a=b", b"ok"))
        headers = {
            "Host": proxy.url.removeprefix("http://"),
            "User-Agent": "rootfence-python",
            "Accept-Encoding": "identity",
            "Content-Type": "application/x-www-form-urlencoded",
            "Content-Length": "3",
            "X-Own": "1",
            "Idempotency-Key": '"k"',
            "Rootfence-Token": narrow(TOKEN, "mail"),
        }
        self.assertEqual(proxy.seen, [Seen("POST", "/a/../b%2fc%20d?e[f]=%zz", headers, b"tea")] * 2)

    def test_an_unusual_request_has_the_same_bytes_whoever_sends_it(self) -> None:
        for path, given, sent in (("/", "\xe9", "\xe9"), ("/", b"\xff", "\xff"), ("/", 5, "5"), ("/a?", "b", "b")):
            with self.subTest(path=path, given=given):
                proxy = self.start()
                self.request("POST", path, key="k", headers={"X-Own": given})
                self.assertEqual([(seen.target, seen.headers["X-Own"]) for seen in proxy.seen], [(path, sent)])

    def test_a_write_whose_connection_breaks_is_repeated_with_its_key(self) -> None:
        proxy = self.start(status(200), hang_up, cut_short)
        self.request("GET")
        self.assertEqual(self.request(body="tea", key="k").body, b"ok")
        self.assertEqual(proxy.seen[1:], [proxy.seen[1]] * 3)

    def test_a_reused_connection_that_breaks_is_unknown_and_no_library_repeats_the_call(self) -> None:
        for method, options in (("GET", {}), ("PUT", {"key": "k"}), ("POST", {"key": "k"})):
            proxy = self.start(status(200), hang_up)
            self.request("GET")
            with mock.patch("rootfence._proxies._RETRY_FOR", 0):
                self.assertEqual(told(self.request, method, **options), "OUTCOME_UNKNOWN")
            self.assertEqual((len(proxy.seen), len(proxy.connections)), (2, 1))

    def test_an_edge_that_sends_the_client_away_loses_its_idle_connections_too(self) -> None:
        both = threading.Barrier(2, timeout=120)

        def meet(handler: _Handler) -> None:
            both.wait()
            handler.reply(200)

        proxy = self.start(status(200), meet, meet, status(503, Connection="close"))
        self.request("GET")
        with ThreadPoolExecutor() as threads:
            self.assertEqual([answer.status for answer in threads.map(self.request, ["GET"] * 2)], [200] * 2)
        self.assertEqual(self.request("GET").status, 503)
        self.assertEqual([proxy.closed.acquire(timeout=40) for _ in range(2)], [True] * 2)

    def test_a_connection_that_was_idle_for_long_is_not_used_again(self) -> None:
        module = "_pool_awaited" if self.awaits else "_pool_blocking"
        proxy = self.start()
        with mock.patch(f"rootfence.{module}.MAX_IDLE_SECONDS", 0):
            self.assertEqual([self.request("GET").status for _ in range(2)], [200] * 2)
        self.assertEqual(len(proxy.connections), 2)

    def test_silence_is_unknown(self) -> None:
        self.start(status(200), lambda _: None)
        self.request("GET")
        self.assertEqual(told(self.request, "GET", timeout=0.05), "OUTCOME_UNKNOWN")

    def test_a_connection_that_was_never_made_is_unavailable(self) -> None:
        no_tls = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        for url in (closed_port(self), f"https://127.0.0.1:{no_tls.getsockname()[1]}"):
            self.work = work_at(url)
            with mock.patch("rootfence._proxies._RETRY_FOR", 0):
                self.assertEqual(told(self.request, key="k", timeout=0.2), "UNAVAILABLE")

    def test_plain_text_goes_only_to_loopback(self) -> None:
        proxy = self.start()
        with mock.patch("rootfence._proxies._RETRY_FOR", 0), mock.patch("rootfence._http._is_loopback") as is_loopback:
            is_loopback.return_value = False
            self.assertEqual((told(self.request, key="k"), proxy.seen), ("UNAVAILABLE", []))

    def test_a_name_under_localhost_reaches_no_resolver(self) -> None:
        proxy = self.start()
        self.work = work_at(f"http://mail.localhost:{proxy.server_port}")
        with mock.patch("socket.getaddrinfo", wraps=socket.getaddrinfo) as lookup:
            self.request("GET")
        self.assertEqual({call.args[0] for call in lookup.call_args_list}, {"localhost"})
        self.assertEqual(proxy.seen[0].headers["Host"], f"mail.localhost:{proxy.server_port}")

    def test_the_token_follows_a_redirect_only_among_the_proxies(self) -> None:
        proxy, other = self.start(), self.enterContext(Server())
        proxy.answers = [status(303, Location="next"), status(307, Location=f"{other.url}/away")]
        other.answers = [status(302, Location=f"{proxy.url}/back")]
        answer = self.request("POST", "/a/b", body="tea", key="k", headers={"Authorization": "own"})
        self.assertEqual((answer.status, answer.redirected), (200, True))
        trail = [
            (seen.method, seen.target, seen.body, "Rootfence-Token" in seen.headers, "Authorization" in seen.headers)
            for seen in proxy.seen + other.seen
        ]
        first = [("POST", "/a/b", b"tea", True, True), ("GET", "/a/next", b"", True, True)]
        self.assertEqual(trail, [*first, ("GET", "/back", b"", False, False), ("GET", "/away", b"", False, False)])

    def test_no_redirect_sends_a_write_again_or_goes_on_for_ever(self) -> None:
        proxy = self.start(status(307, Location="/"), *[status(302, Location="/")] * 20)
        self.assertEqual((self.request(key="k").status, self.request("GET").status, len(proxy.seen)), (307, 302, 12))

    def test_a_write_whose_redirect_cannot_be_followed_is_unknown(self) -> None:
        self.start(status(303, Location=closed_port(self)))
        with mock.patch("rootfence._proxies._RETRY_FOR", 0):
            self.assertEqual(told(self.request, key="k"), "OUTCOME_UNKNOWN")

    def test_a_silent_proxy_is_left_for_one_that_answers_a_ping(self) -> None:
        woken = threading.Event()
        self.addCleanup(woken.set)
        silent, other = self.start(lambda _: woken.wait()), self.enterContext(Server(status(201)))
        silent.on_ping = woken.wait
        with mock.patch("random.randrange", return_value=0), mock.patch("rootfence._proxies._PING", 0.1):
            self.work = work_at(silent.url, other.url)
            self.assertEqual(self.request(key="k").status, 201)

    def test_a_forked_child_has_its_own_connections_and_leaves_its_parents_alone(self) -> None:
        proxy = self.start()
        call = "asyncio.run(work.arequest('mail', 'GET', '/'))" if self.awaits else "work.request('mail', 'GET', '/')"
        program = f"""if True:
            import asyncio, gc, os, sys
            from test_proxies import work_at
            work = work_at({proxy.url!r}, {proxy.url!r})
            {call}
            child = os.fork()
            gc.collect()
            if child and os.waitpid(child, 0)[1]:
                sys.exit("the child failed")
            {call}"""
        env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        subprocess.run([sys.executable, "-c", program], env=env, check=True, timeout=300)
        self.assertEqual((len(proxy.seen), len(proxy.connections)), (3, 2))


class AwaitedTest(BlockingTest):
    """Each call has an event loop of its own."""

    awaits = True

    def request(self, method: str = "POST", path: str = "/", **options: Any) -> Response:
        return asyncio.run(self.work.arequest("mail", method, path, **options))

    def test_calls_that_wait_hold_up_no_other_and_take_no_threads(self) -> None:
        # This is more than aiohttp's usual limit of connections.
        calls, threads = 120, list[str]()
        barrier = threading.Barrier(calls, lambda: threads.extend(t.name for t in threading.enumerate()), timeout=120)
        self.start(*[lambda handler: (barrier.wait(), handler.reply(200))] * calls)

        async def call_all() -> list[Response]:
            return await asyncio.gather(*(self.work.arequest("mail", "GET", "/") for _ in range(calls)))

        before = [thread.name for thread in threading.enumerate()].count("rootfence")
        self.assertEqual({answer.status for answer in asyncio.run(call_all())}, {200})
        self.assertLessEqual(threads.count("rootfence"), before + 1)


class OpenerTest(unittest.TestCase):
    def test_calls_share_a_connection_even_if_nobody_reads_their_answers(self) -> None:
        proxy = self.enterContext(Server(status(404), status(303, Location="/next")))
        api = protected_opener(TOKEN, "mail", proxy.url)
        with self.assertRaises(HTTPError) as failure:
            api.open(proxy.url)
        with failure.exception as error:
            self.assertEqual((error.code, error.read()), (404, b"ok"))
        for _ in range(2):
            with api.open(Request(proxy.url + "/orders", b"tea"), timeout=120) as answer:
                self.assertEqual((answer.status, answer.getheader("content-length")), (200, "2"))
        self.assertEqual([seen.body for seen in proxy.seen], [b"", b"tea", b"", b"tea"])
        self.assertEqual(len(proxy.connections), 1)

    def test_a_stream_is_read_as_it_comes(self) -> None:
        read = threading.Event()

        def stream(handler: _Handler) -> None:
            handler.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\none\n\r\n")
            if read.wait(120):
                handler.wfile.write(b"4\r\ntwo\n\r\n0\r\n\r\n")

        proxy = self.enterContext(Server(stream))
        api = protected_opener(TOKEN, "mail", proxy.url)
        with api.open(proxy.url, timeout=60) as answer:
            self.assertEqual(answer.readline(), b"one\n")
            read.set()
            self.assertEqual(list(answer), [b"two\n"])
        api.open(proxy.url).close()
        self.assertEqual(len(proxy.connections), 1)

    def test_a_broken_connection_is_an_error_and_nothing_is_repeated(self) -> None:
        proxy = self.enterContext(Server(status(200), hang_up))
        api = protected_opener(TOKEN, "mail", proxy.url)
        api.open(proxy.url).close()
        self.assertRaises(OSError, api.open, proxy.url)
        self.assertEqual(len(proxy.seen), 2)
