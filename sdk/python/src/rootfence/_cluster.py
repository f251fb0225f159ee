"""Chooses a node or an edge for each attempt. A service's calls stay with one until it fails, and then move on."""

import base64
import contextlib
import json
import random
import ssl
import threading
import time
from collections.abc import AsyncIterator, Sequence

from ._errors import Error, is_transient
from ._fork import begin_in_each_process
from ._http import system_trust
from ._messages import Json
from ._node import Node, Silence
from ._steps import acquire
from ._token import AUTHORITY

_MIN_TIMEOUT = 1.0
_MAX_TIMEOUT = 8.0
_MAP_INTERVAL = 1.0
_NEW_WORK = ("Authority/Spawn", "Sink/Commit", "Sink/Admit")
_NO_AUTHORITY = "this node is no authority"
# A client that is served asks for the map this often, so that it hears of new nodes before the last old one goes.
_REFRESH_INTERVAL = 30.0


class Cluster:
    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext | None) -> None:
        if not urls:
            raise Error("INVALID", "the client has no URL; name at least one node")
        self._tls = lambda: tls or system_trust()
        self._nodes = {url: Node(url, self._tls) for url in urls}
        self._routes: dict[str, list[str]] = {}
        self._timeouts: dict[tuple[str, str], float] = {}
        self._map_id = ""
        self._map_version = 0
        self._map_asked_at = float("-inf")
        # The URLs that the client was given, and the id of the node that has answered at each.
        self._given: dict[Node, str | None] = dict.fromkeys(random.sample(list(self._nodes.values()), len(self._nodes)))
        # The first map decides whether every call goes to the given edges.
        self._edges: list[str] = []
        self._members: dict[str, set[str]] = {}
        begin_in_each_process(self)

    def begin(self) -> None:
        self._map_lock = threading.Lock()

    async def attempt(self, service: str, method: str, request: Json, key: str = "") -> Json:
        """Send a request once, to a node of the service or of the authority."""
        body = _encode(request)
        mapped = await self._choose(service)
        node = await self._choose_given(mapped) if key and service == AUTHORITY and not self._edges else mapped
        if time.monotonic() - self._map_asked_at > _REFRESH_INTERVAL:
            self._map_asked_at = time.monotonic()
            async with self._holding_map():
                await self._ask_map(node)
        headers = {} if service == AUTHORITY else {"Rootfence-Service": service}
        if key:
            headers["Authorization"] = f"Bearer {key}"
        wait = request.get("waitMs", 0) / 1000
        try:
            return await self._post(node, service, method, body, headers, wait)
        except Error as error:
            if node is mapped or error.reason != "INVALID" or _NO_AUTHORITY not in error.message:
                raise
        # That URL leads to several nodes, as a load balancer's does.
        self._given[node] = ""
        return await self._post(mapped, service, method, body, headers, wait)

    def close(self) -> None:
        for node in list(self._nodes.values()):
            node.close()

    async def _post(
        self, node: Node, service: str, method: str, body: bytes, headers: dict[str, str], wait: float = 0
    ) -> Json:
        """`wait` is how long the request asks the node to hold its answer."""
        # The timeout follows what this call last took: a paused node is left soon, and a slow cluster still answers.
        timeout = self._timeouts.get((service, method), _MIN_TIMEOUT)
        began = time.monotonic()
        try:
            reply = await node.post(method, body, headers, timeout + wait)
        except Error as error:
            if isinstance(error, Silence):
                self._timeouts[service, method] = min(2 * timeout, _MAX_TIMEOUT)
            # Moving on from an overload would only add handshakes, and questions for the map.
            if is_transient(error) and not (error.reason == "OVERLOADED" and method in _NEW_WORK):
                node.failed_at = time.monotonic()
            raise
        self._timeouts[service, method] = min(max(2 * (time.monotonic() - began), _MIN_TIMEOUT), _MAX_TIMEOUT)
        node.failed_at = 0.0
        return reply

    async def _choose(self, service: str) -> Node:
        def needs_map() -> bool:
            node = self._best(service)
            # When every node of the service has failed, it may have moved.
            return node is None or (node.failed_at > 0 and time.monotonic() - self._map_asked_at > _MAP_INTERVAL)

        if needs_map():
            async with self._holding_map():
                if needs_map():
                    await self._fetch_map()
        node = self._best(service)
        if node is None:
            raise Error("INVALID", f"this cluster has no service {service!r:.60}; check its spelling, or add it")
        return node

    async def _choose_given(self, mapped: Node) -> Node:
        """A URL that was given may be an operator port, or the only way to its node, so calls with a key prefer it."""
        for node in sorted(self._given, key=lambda n: n.failed_at):
            if node.failed_at > mapped.failed_at:
                break
            if self._given[node] is None:
                async with self._holding_map():
                    await self._ask_map(node)
            if self._given[node] in self._members.get(AUTHORITY, ()):
                return node
        return mapped

    @contextlib.asynccontextmanager
    async def _holding_map(self) -> AsyncIterator[None]:
        lock = self._map_lock
        if not await acquire(lock, _MAX_TIMEOUT):
            raise Error("UNAVAILABLE", "no node has given the cluster's map yet; check that the cluster runs")
        try:
            yield
        finally:
            lock.release()

    def _best(self, service: str) -> Node | None:
        nodes = [self._node(url) for url in self._routes.get(service, ())]
        if all(node.failed_at and not node.reached for node in nodes):
            # The map's URLs cannot be reached from here, as behind a load balancer.
            nodes += [node for node, known in self._given.items() if known in self._members.get(service, ())]
        return min(nodes, key=lambda n: n.failed_at, default=None)

    def _node(self, url: str) -> Node:
        return self._nodes.get(url) or self._nodes.setdefault(url, Node(url, self._tls))

    async def _fetch_map(self) -> None:
        """Ask any of the map's nodes in turn. Only a client with no map at all asks more than three in one attempt."""
        self._map_asked_at = time.monotonic()
        known = {*self._given, *(self._node(url) for urls in self._routes.values() for url in urls)}
        nodes = sorted(random.sample(list(known), len(known)), key=lambda n: n.failed_at)
        problem = ""
        for node in nodes[:3] if self._routes else nodes:
            if not (problem := await self._ask_map(node)):
                return
        raise Error("UNAVAILABLE", f"no node gave the cluster's map ({problem})")

    async def _ask_map(self, node: Node) -> str:
        """Return what went wrong, or nothing."""
        failed_at = node.failed_at
        try:
            answer = await self._post(node, "", "Cluster/GetMap", b"{}", {})
            self._adopt(answer)
        except (Error, LookupError, TypeError, ValueError, AttributeError) as error:
            node.failed_at = time.monotonic()
            return f"{node.url}: {getattr(error, 'message', repr(error))}"
        if node in self._given:
            self._given[node] = str(answer.get("node"))
        # A node that is cut off from its groups still has a map, so this says nothing of its health.
        node.failed_at = failed_at
        return ""

    def _adopt(self, answer: Json) -> None:
        cluster_map = answer["map"]
        if self._map_id not in ("", cluster_map["clusterId"]):
            raise ValueError(f"its map is not that of cluster {self._map_id}")
        version = int(cluster_map["version"])
        if self._routes and version <= self._map_version:
            return
        urls = {node["id"]: str(node["url"]) for node in cluster_map["nodes"]}
        members: dict[str, set[str]] = {}
        for group in cluster_map["groups"] + answer.get("addedPartitions", []):
            if group["kind"] in ("sink", AUTHORITY):
                members.setdefault(group.get("service") or AUTHORITY, set()).update(group["members"])
        if answer.get("edge") and not self._routes:
            self._edges = [node.url for node in self._given]
        # Each client has its own order, which spreads a fleet over the nodes or the edges.
        self._routes = {
            service: self._edges or random.sample([urls[m] for m in ids], len(ids)) for service, ids in members.items()
        }
        self._members, self._map_id, self._map_version = members, cluster_map["clusterId"], version


def _encode(request: Json) -> bytes:
    """A payload is given as bytes. Its base64 needs no escapes, so it is kept from the encoder's slow scan."""
    try:
        text = json.dumps({k: v for k, v in request.items() if k != "payload"}, ensure_ascii=False).encode()
    except UnicodeEncodeError:
        raise Error("INVALID", "a text field is not valid Unicode; send plain text") from None
    if "payload" not in request:
        return text
    return b"".join((text[:-1], b', "payload": "', base64.b64encode(request["payload"]), b'"}'))
