"""The service that main.go describes, on the Python guard."""

import asyncio
import os
import queue
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rootfence import Client, Error, Result

guard = Client(os.environ["ROOTFENCE_URL"], key=os.environ["ROOTFENCE_KEY"]).guard(os.environ["SERVICE"])
first_calls: dict[bytes, queue.Queue[Result | BaseException]] = {}


def post(cell: bytes, answers: queue.Queue[Result | BaseException]) -> None:
    connection = HTTPConnection(os.environ["UPSTREAM"].removeprefix("http://"))
    try:
        connection.request("POST", "/api", cell)
        response = connection.getresponse()
        body = response.read()
        if response.status == 202 and "SLIPS" in os.environ:
            answers.put(Result(body, response.status))  # type: ignore[arg-type]
        else:
            answers.put(Result(body, status=response.status))
    except OSError as error:
        answers.put(error)
    finally:
        connection.close()


def act(cell: bytes) -> Result:
    answers: queue.Queue[Result | BaseException] = queue.Queue()
    first_calls.setdefault(cell, answers)
    threading.Thread(target=post, args=(cell, answers)).start()
    answer = answers.get(timeout=float(os.environ["TIMEOUT"]))
    if isinstance(answer, BaseException):
        raise answer
    return answer


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        cell = self.rfile.read(int(self.headers["Content-Length"]))
        said: object = None
        try:
            if self.path == "/cancel":
                first_calls[cell].put(asyncio.CancelledError())
            else:
                said = guard.run(
                    self.headers["Rootfence-Token"], self.headers["Idempotency-Key"], cell, lambda _: act(cell)
                )
        except (Error, asyncio.CancelledError) as error:
            said = error
        self.send_response(200)
        self.end_headers()
        self.wfile.write(repr(said).encode())


ThreadingHTTPServer.request_queue_size = 256
server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(f"listening on http://127.0.0.1:{server.server_port}", flush=True)
server.serve_forever()
