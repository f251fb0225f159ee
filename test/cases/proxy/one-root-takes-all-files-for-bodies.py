# mark: fixed
"""No fault. With a limit of 4,096 open files, one root has 600 uploads of 300 KiB under way at an edge.
Another root then uploads 9 MiB. --control gives the first root 50."""

import resource
import socket
import time

from rig import CONTROL, Api, Cluster, address, need, run

PART = b"x" * (300 << 10)


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with Cluster(Api(lambda r: r.reply(201, {})).url) as c:
        (_, busy), (_, other) = c.agent(), c.agent()
        need(c.send(busy, "GET", "/", node=3).status == 201, "the edge does not serve")
        lines = []
        for n in range(50 if CONTROL else 600):
            head = f"PUT /files/{n} HTTP/1.1\r\nHost: api.localhost\r\nRootfence-Token: {busy}\r\n"
            head += f"Content-Type: application/octet-stream\r\nContent-Length: {2 * len(PART)}\r\n\r\n"
            lines.append(socket.create_connection(address(c.doors[3][0])))
            try:
                lines[-1].sendall(head.encode() + PART)
            except OSError:
                pass
        time.sleep(1)
        got = c.send(other, "PUT", "/files/a", "k1", b"x" * (9 << 20), {"Content-Type": "application/octet-stream"}, 3)
        return got.status != 201, f"the other root's upload got {got}"


run(main)
