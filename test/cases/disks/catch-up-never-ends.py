"""An emptied sink gets its snapshot over a link of 6 MB/s, while effects add 3 MB/s and the sinks have 128 MiB of memory.
--control gives them no limit."""

import contextlib
import os
import shutil
import socket
import sys
import threading
import time

from nodes import Cluster

LINK, LOAD, RESULT = 6e6, 3e6, 60_000
slow, finished = threading.Event(), threading.Event()


def carry(source, target, to_sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(len(data) / LINK if to_sink and slow.is_set() else 0)
            target.sendall(data)
    for s in source, target:
        with contextlib.suppress(OSError):
            s.shutdown(socket.SHUT_RDWR)


def tunnel(caller):
    with contextlib.suppress(OSError, IndexError), caller:
        head = b""
        while b"\r\n\r\n" not in head and (more := caller.recv(4096)):
            head += more
        with socket.create_connection(("127.0.0.1", int(head.split()[1].rsplit(b":", 1)[1]))) as peer:
            for s in caller, peer:
                s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            caller.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=carry, args=(peer, caller, False), daemon=True).start()
            carry(caller, peer, b"Rootfence-To: sink-2" in head)


def proxy(listener):
    while True:
        threading.Thread(target=tunnel, args=(listener.accept()[0],), daemon=True).start()


def work(token, keys, pause):
    due = time.monotonic()
    for key in keys:
        if finished.wait(max(0, (due := due + pause) - time.monotonic())):
            return
        reason, got = c.admit(token, f"key-{key}")
        reason or c.settle(got["permit"], os.urandom(RESULT))


def start_workers(keys, pause):
    workers = [threading.Thread(target=work, args=(token, keys, pause)) for token in tokens]
    [w.start() for w in workers]
    return workers


listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=proxy, args=(listener,), daemon=True).start()
env = {} if "--control" in sys.argv else {f"sink-{i}": {"GOMEMLIMIT": "128MiB"} for i in range(3)}
services = [{"name": "billing", "external": True, "partitions": 1}]
with Cluster(services, env, peerProxy=f"127.0.0.1:{listener.getsockname()[1]}") as c:
    tokens = [c.carrier(f"run-{i}", ["billing"]) for i in range(8)]
    [w.join() for w in start_workers(range(170), 0)]
    c.kill("sink-2")
    shutil.rmtree(c.data("sink-2"))
    slow.set()
    c.urls = lambda _: [c.node[name]["url"] for name in ("sink-0", "sink-1")]
    workers = start_workers(range(170, 100_000), len(tokens) * RESULT / LOAD)
    c.start("sink-2")
    end = time.monotonic() + 130
    while (installed := c.log("sink-2").count("installed a snapshot")) < 3 and time.monotonic() < end:
        time.sleep(1)
    finished.set()
    [w.join() for w in workers]
    print(f"the sink has installed {installed} snapshots")
    sys.exit({0: 2, 3: 1}.get(installed, 0))
