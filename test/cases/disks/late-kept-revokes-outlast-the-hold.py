# mark: heavy
"""Callers are part way through the revokes of 3,000 roots when the archive's store returns. The nodes are 200 ms apart,
and all are up. No root whose revoke was kept should act. With --control all are kept before the store returns."""

import multiprocessing
import queue
import socket
from concurrent.futures import ThreadPoolExecutor

from links import spawn
from rig import *

ROOTS, EARLY, ONE_WAY = 3000, 500, 0.1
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
    watched = range(ROOTS - 1, EARLY, -100)
    carriers = {roots[i]: c.spawn(grants[i], ["payments"]) for i in watched}
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}

    def keep(root):
        wait_for(lambda: "has kept" in c.revoke(root, seconds=0)[1], 40, "a revoke was not kept")

    def keep_and_pay(root):
        """Pays only after the cluster has said that it has kept the root's revoke."""
        if "has kept" in str(c.revoke(root, wait_ms=0, seconds=0)[1]) and root in carriers:
            paying.append(payers.submit(c.pay, carriers[root], "refund", seconds=45))

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(keep, roots if CONTROL else roots[:EARLY]))
    far_apart.value = 1
    first = carriers[roots[-1]]
    wait_for(lambda: c.pay(first, uuid.uuid4().hex, seconds=0)[0] == "STALE_VIEW", 20, "the views last")
    time.sleep(3)
    paying = []
    with ThreadPoolExecutor(len(carriers)) as payers:
        os.rename(archive + ".away", archive)
        back = time.monotonic()
        time.sleep(2)
        with ThreadPoolExecutor(400) as pool:
            list(pool.map(keep_and_pay, roots[EARLY:]))
        sent = time.monotonic() - back
    paid = [p.result()[0] for p in paying]
    if not paid or set(paid) - {None, "REVOKED"}:
        raise Broken(paid)
    line = f"{paid.count(None)} of {len(paid)} watched roots paid after their revokes were kept"
    return None in paid, f"{line}; the revokes ended {sent:.0f} s after the store was back"


run(main)
