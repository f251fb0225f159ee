"""A node answers the calls that it took before it ends a stream (C38), also if the next message is broken.

The broken message is cut short by the stream's end, or has the compression flag on a stream with no encoding.
--control ends the stream after the commit. Run it beside test/cases/authority/rig.py.
"""

import socket
import struct
import urllib.parse

from rig import CONTROL, Cluster, main, need

DATA, HEADERS, RESET, SETTINGS = 0, 1, 3, 4


def field(number, data):
    size, length = len(data), b""
    while size > 127:
        length, size = length + bytes([size & 127 | 128]), size >> 7
    return bytes([number << 3 | 2]) + length + bytes([size]) + data


def frame(kind, flags, stream, data=b""):
    return struct.pack(">I", len(data))[1:] + struct.pack(">BBI", kind, flags, stream) + data


def is_answered(url, token, key, tail):
    commit = field(1, token.encode()) + field(2, key.encode()) + field(3, b"x")
    batch = field(1, b"tickets") + field(2, b"\x08\x01" + field(2, commit))
    headers = {":method": "POST", ":scheme": "http", ":path": "/rootfence.v1.Sink/Stream", ":authority": "node"}
    headers["content-type"] = "application/grpc"
    block = b"".join(b"\0" + bytes([len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in headers.items())
    address = urllib.parse.urlparse(url)
    with socket.create_connection((address.hostname, address.port), 15) as s, s.makefile("rb") as replies:
        s.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0) + frame(HEADERS, 4, 1, block))
        s.sendall(frame(DATA, 1, 1, struct.pack(">BI", 0, len(batch)) + batch + tail))
        while True:
            head = replies.read(9)
            need(len(head) == 9, "the node closed the connection")
            content = replies.read(int.from_bytes(head[:3], "big"))
            if head[3] == DATA and content:
                return True
            if head[3] == RESET or head[3] == HEADERS and head[4] & 1:
                return False


def scene():
    with Cluster("--services", "tickets") as c:
        agent, lost = c.agent("run"), {}
        for name, tail in {"cut short": b"\0\0\0\0\x09half", "flagged": b"\1\0\0\0\1x"}.items():
            lost[name] = 0
            for key in (f"{name} {i}" for i in range(20)):
                if not is_answered(c.of("tickets")[0]["url"], agent["token"], key, b"" if CONTROL else tail):
                    lost[name] += bool(c.must("tickets", "Sink/Commit", c.effect(agent, key)).get("replayed"))
    return any(lost.values()), f"of 20 commits before each kind of message, these happened with no answer: {lost}"


main(scene)
