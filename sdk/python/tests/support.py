"""The shared vectors, and a node that answers from a script."""

import json
import logging
import socket
import threading
from collections.abc import Callable, Sequence
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import rootfence

logging.getLogger("rootfence").addHandler(logging.NullHandler())


def vectors(name: str) -> Any:
    return json.loads((Path(__file__).parents[2] / "vectors" / name).read_bytes())


TOKEN: str = vectors("tokens.json")["parse"][0]["token"]


def told(call: Callable[..., object], *args: object, **options: object) -> object:
    """Return what a caller learns: the value, a receipt's outcome, or the error's reason."""
    try:
        value = call(*args, **options)
    except rootfence.Error as error:
        return error.reason
    if isinstance(value, rootfence.Receipt):
        read = f" {value.result.decode()}" if value.outcome == "read" else ""
        return "replayed " * value.replayed + value.outcome + read
    return value


class ScriptedNode(ThreadingHTTPServer):
    """Gives Commit the answers in turn, and then `forever`. Its map has the nodes in `members`."""

    def __init__(self, answers: Sequence[str] = (), forever: str = "committed") -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.answers, self.forever = list(answers), forever
        self.members, self.authority, self.version = [self.url], "", 1
        self.id, self.edge = "1", ""
        self.before_map: Callable[[], object] = lambda: None
        self.requests: list[tuple[dict[str, str], dict[str, Any]]] = []
        self.connections: list[socket.socket] = []
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def cluster_map(self) -> object:
        nodes = [{"id": str(i), "url": url} for i, url in enumerate(self.members, 1)]
        members = [node["id"] for node in nodes]
        if self.authority:
            nodes.append({"id": "0", "url": self.authority})
        groups = [
            {"kind": "sink", "service": "mail", "members": members},
            {"kind": "authority", "members": ["0"] if self.authority else members},
        ]
        whole = {"clusterId": "c", "version": str(self.version), "nodes": nodes, "groups": groups}
        return {"edge": self.edge, "map": whole} if self.edge else {"node": self.id, "map": whole}


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: ScriptedNode

    def do_POST(self) -> None:
        node = self.server
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.connection not in node.connections:
            node.connections.append(self.connection)
        if self.path.endswith("/GetMap"):
            node.before_map()
            self._reply(200, node.cluster_map())
            return
        node.requests.append((dict(self.headers), request))
        answer = node.answers.pop(0) if node.answers else node.forever
        if answer == "hang up":
            self.close_connection = True
        elif answer == "silence":
            return
        elif answer == "no authority":
            self._reply(400, {"message": "this node is no authority"}, "INVALID")
        elif answer.isdigit():
            self._reply(int(answer), {})
        elif answer.isupper():
            self._reply(500, {"message": "scripted"}, answer)
        else:
            self._reply(200, {"receipt": {"id": "mail.0-1", "outcome": answer}})

    def _reply(self, status: int, reply: object, reason: str = "") -> None:
        body = json.dumps(reply).encode()
        self.send_response_only(status)
        if reason:
            self.send_header("Rootfence-Reason", reason)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
