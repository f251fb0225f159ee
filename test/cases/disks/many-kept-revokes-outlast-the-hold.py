# mark: by-hand
"""The cluster keeps the revokes of 2,000 roots while it waits for the archive. Its nodes are 200 ms apart, and all are up
when the store returns. No root whose revoke was kept should act. --control revokes only the last 100 roots."""

import multiprocessing
import queue
import socket
from concurrent.futures import ThreadPoolExecutor

from links import spawn
from rig import *

ROOTS, ONE_WAY = 2000, 0.1
forked = multiprocessing.get_context("fork")
far_apart = forked.RawValue("b")


def carry(source, target):
    under_way = queue.SimpleQueue()

    def read():
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                under_way.put((time.monotonic() + ONE_WAY * far_apart.value, data))
        under_way.put(None)

    spawn(read)
    with contextlib.suppress(OSError):
        for due, data in iter(under_way.get, None):
            time.sleep(max(due - time.monotonic(), 0))
            target.sendall(data)
    for end in source, target:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def tunnel(near):
    with contextlib.suppress(OSError, IndexError), near:
        head = b""
        while not head.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
            head += byte
        with socket.create_connection(("127.0.0.1", int(head.split()[1].rsplit(b":", 1)[1]))) as far:
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            spawn(carry, far, near)
            carry(near, far)


def serve(listener):
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    while True:
        spawn(tunnel, listener.accept()[0])


def main(folder):
    archive, listener = folder + "/a", socket.create_server(("127.0.0.1", 0))
    forked.Process(target=serve, args=[listener], daemon=True).start()
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    proxy = f"127.0.0.1:{listener.getsockname()[1]}"
    c = Planned(folder + "/c", services, shards=1, peerProxy=proxy, archive={"location": archive})
    roots = [f"run-{i}" for i in range(ROOTS)]
    with ThreadPoolExecutor(32) as pool:
        grants = list(pool.map(lambda root: c.root(root, ["payments"]), roots))
    carriers = [c.spawn(grant, ["payments"]) for grant in grants[-8:]]
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}

    def keep(root):
        wait_for(lambda: "has kept" in c.revoke(root, seconds=0)[1], 40, "a revoke was not kept")

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(keep, roots[-100:] if CONTROL else roots))
    far_apart.value = 1
    wait_for(lambda: c.pay(carriers[0], uuid.uuid4().hex, seconds=0)[0] == "STALE_VIEW", 20, "the views last")
    time.sleep(3)
    with ThreadPoolExecutor(len(carriers)) as pool:
        paying = [pool.submit(c.pay, carrier, "refund", seconds=30) for carrier in carriers]
        os.rename(archive + ".away", archive)
        back = time.monotonic()
        paid = [p.result()[0] for p in paying]
    if set(paid) - {None, "REVOKED"}:
        raise Broken(paid)
    took = time.monotonic() - back
    return None in paid, f"{paid.count(None)} of {len(paid)} roots paid, {took:.1f} s after the store was back"


run(main)
