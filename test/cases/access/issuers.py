"""A stand-in OpenID Connect issuer, and a plain gRPC stream, for the scripts beside this file."""

import json
import socket
import struct
import threading
import time
import urllib.parse

from rig import Provider, Server, need, until


class Issuer(Provider):
    """It publishes self.keys, unless self.status is not 200."""

    def __init__(self):
        super().__init__()
        self.keys, self.status, self.fetches = [self.jwk()], 200, 0
        self.url = Server(self.answer).url

    def jwk(self):
        return {"kty": "OKP", "crv": "Ed25519", "x": self.b64(self.public)}

    def answer(self, request, _):
        if request.path.endswith("openid-configuration"):
            return self.status, json.dumps({"issuer": self.url, "jwks_uri": self.url + "/keys"}).encode()
        self.fetches += 1
        return self.status, json.dumps({"keys": self.keys}).encode()

    def token(self, subject, seconds=3600, **claims):
        return self.sign({"sub": subject, "exp": int(time.time()) + seconds, **claims}, "JWT")

    def trust(self, c, name, *flags):
        c.ok("identity", "trust", name, "--issuer", self.url, "--audience", "fence", *flags)


def accepted(c, token):
    """Waits until every node accepts the token."""
    for node in c.nodes:
        need(until(lambda: c.api("Cluster/GetCaller", {}, token, node)[0] is None, 10), "the token is not accepted")
    return token


def field(number, value):
    """One protobuf field: a number or bytes, both below 128."""
    return bytes([number << 3, value]) if isinstance(value, int) else bytes([number << 3 | 2, len(value)]) + value


def frame(kind, flags, stream, data=b""):
    return len(data).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + data


def grpc_call(stream, method, message, key):
    """The HTTP/2 frames of one call."""

    def text(s):
        s, n = s.encode(), len(s)
        out, n = bytes([min(n, 127)]), n - 127
        while n >= 128:
            out, n = out + bytes([n & 127 | 128]), n >> 7
        return out + (bytes([n]) if n >= 0 else b"") + s

    headers = {":method": "POST", ":scheme": "http", ":path": "/rootfence.v1." + method, ":authority": "127.0.0.1"}
    headers |= {"content-type": "application/grpc", "te": "trailers"} | (
        {"authorization": "Bearer " + key} if key else {}
    )
    block = b"".join(b"\0" + text(name) + text(value) for name, value in headers.items())
    return frame(1, 4, stream, block) + frame(0, 1, stream, b"\0" + struct.pack(">I", len(message)) + message)


class Stream:
    """One gRPC call. self.data has all that it has answered, and self.ended says that it is over."""

    def __init__(self, url, method, message, key):
        where = urllib.parse.urlparse(url)
        self.data, self.ended, self.socket = b"", False, socket.create_connection((where.hostname, where.port))
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + grpc_call(1, method, message, key))
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        incoming = self.socket.makefile("rb")
        while len(head := incoming.read(9)) == 9:
            data, kind, flags = incoming.read(int.from_bytes(head[:3], "big")), head[3], head[4]
            if kind in (4, 6) and not flags & 1:
                self.socket.sendall(frame(kind, 1, 0, data if kind == 6 else b""))
            self.data += data if kind == 0 else b""
            if kind == 3 or kind in (0, 1) and flags & 1:
                break
        self.ended = True
