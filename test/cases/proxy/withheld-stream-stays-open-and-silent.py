# mark: fixed
"""An agent reads a stream of events through an edge, and two sinks pause for 18 s. Once they are back, the stream should
go on or break off, so that the agent can connect again. --control pauses them for 3 s."""

import contextlib
import os
import signal
import socket
import time

from rig import CONTROL, Api, Cluster, address, background, need, run, wait_for

written, heard = [], []


def handle(r):
    if r.path != "/events":
        return r.reply(200, {})
    r.close_connection = True
    with contextlib.suppress(OSError):
        r.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n")
        for _ in range(300):
            r.wfile.write(b"9\r\ndata: 1\n\n\r\n")
            written.append(time.monotonic())
            time.sleep(0.5)


def listen(url, token):
    with contextlib.suppress(OSError), socket.create_connection(address(url), timeout=150) as line:
        line.sendall(f"GET /events HTTP/1.1\r\nHost: api.localhost\r\nRootfence-Token: {token}\r\n\r\n".encode())
        while line.recv(4096):
            heard.append(time.monotonic())


def main():
    with Cluster(Api(handle).url, "--reads-have-no-effects", "api") as c:
        _, token = c.agent()
        reader = background(listen, c.edges[0]["url"], token)
        wait_for(lambda: len(heard) > 2, 20, "the stream did not begin")
        for node in c.sinks[:2]:
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(3 if CONTROL else 18)
        for node in c.sinks[:2]:
            os.kill(node["pid"], signal.SIGCONT)
        wait_for(lambda: c.send(token, "GET", "/orders", node=3).status == 200, 30, "the service did not come back")
        reader.join(30)
        if not reader.is_alive():
            return False, "the stream broke off"
        need(time.monotonic() - written[-1] < 3, "the API has stopped sending")
        lost = sum(at > heard[-1] + 0.1 for at in written)
        return lost > 10, f"30 s after the fault the stream is open, and has dropped the API's last {lost} events"


run(main)
