"""The work that is under way in this context: a run, an agent, a tool call or a job.

Names and keys come only from ids that a retry has too, and from the order of the calls.
"""

import hashlib
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from json import dumps
from typing import TypedDict, TypeVar, Unpack

from ._branch import INHERITED, Branch
from ._classify import is_read_method
from ._client import CarrierSpec
from ._errors import Error
from ._messages import Receipt, to_bytes
from ._proxies import Proxies, Response, no_proxy
from ._threads import in_thread
from ._token import protected_headers

T = TypeVar("T")
_KEY_HEADER = "Idempotency-Key"
# A proxy gives its API ten minutes by default.
_TIMEOUT = 660.0
ambient: ContextVar["Work | None"] = ContextVar("rootfence_work", default=None)


def current() -> "Work":
    """Return the work that called this code."""
    if work := ambient.get():
        return work
    raise Error("INVALID", "no run is under way here; call this inside runs.run, or in a fenced task")


class RequestOptions(TypedDict, total=False):
    body: bytes | str
    json: object
    """In place of `body`."""
    headers: Mapping[str, str]
    key: str
    """In place of the derived key. Give one if a retry may make its calls in another order, or leave some out."""
    timeout: float
    """Seconds of silence after which an attempt is given up."""


class Work:
    """`step` tells the steps of one carrier apart."""

    def __init__(self, proxies: Mapping[str, Proxies], branch: Branch, step: str = "") -> None:
        self.branch = branch
        """For adapters."""
        self._proxies = proxies
        self._step = step
        self._lock = threading.RLock()
        self._counts: Counter[str] = Counter()
        # By request, the keys whose calls have failed or had no answer. The same request again must have the same key.
        self._unsettled: dict[str, list[str]] = {}

    def request(self, service: str, method: str, path: str, **options: Unpack[RequestOptions]) -> Response:
        """Call a protected HTTP API, and return the API's own answer. The proxy's refusals are raised."""
        return self._request(service, method, path, options)()

    async def arequest(self, service: str, method: str, path: str, **options: Unpack[RequestOptions]) -> Response:
        return await in_thread(self._request(service, method, path, options))

    def commit(self, service: str, payload: bytes | str, *, key: str | None = None) -> Receipt:
        """Make an effect at a service that takes `Client.commit`."""
        return self._commit(service, payload, key)()

    async def acommit(self, service: str, payload: bytes | str, *, key: str | None = None) -> Receipt:
        return await in_thread(self._commit(service, payload, key))

    def use(self, call: Callable[[str], T]) -> T:
        """Lend the token to any other call, such as a guard's. The call is repeated while it raises SUSPENDED."""
        return self.branch.use(call)

    def delegate(
        self, name: str, *, services: Sequence[str] | None = None, allow: Sequence[str] | None = None
    ) -> "Whole":
        """Run the block of a `with` or `async with` under a new carrier. By default it has its parent's rights."""
        return Whole(self.child(self._name(name, None), services, allow))

    # The rest is for adapters.

    def child(self, name: str, services: Sequence[str] | None = None, allow: Sequence[str] | None = None) -> "Work":
        spec = CarrierSpec(name, INHERITED if services is None else services, "task", allow)
        return Work(self._proxies, self.branch.child(spec))

    def agent(self, name: str, which: str) -> "Work":
        """Return the work of an agent that this work has started."""
        return self.child(self._name(name, which))

    def before_model(self) -> None:
        """Spawn the agent's carrier, and raise if that is known to be revoked."""
        self.branch.between_turns = False
        self.use(lambda _: None)
        # A job that began again would ask the model anew, and its calls would get other keys.
        self.branch.tree.when_suspended = "wait"

    def step(self, *ids: str) -> "Work":
        """Return the work of one tool call or node. It raises if the carrier is known to be revoked."""
        self.branch.raise_if_ended()
        # A graph that began again would give its tasks other ids.
        self.branch.tree.when_suspended = "wait"
        return Work(self._proxies, self.branch, digest(self._step, *ids))

    def job(self, name: str, which: str | None = None) -> "Work":
        """Return the work of a job. Without `which`, each call means another job."""
        return Work(self._proxies, self.branch.child(CarrierSpec(self._name(name, which), INHERITED, "job")))

    @contextmanager
    def entered(self) -> Iterator["Work"]:
        before = ambient.set(self)
        try:
            yield self
        finally:
            ambient.reset(before)

    def _request(self, service: str, method: str, path: str, options: RequestOptions) -> Callable[[], Response]:
        if service not in self._proxies:
            raise no_proxy(service)
        if options.keys() - RequestOptions.__optional_keys__ or options.keys() >= {"body", "json"}:
            raise Error("INVALID", f"a request takes body or json, headers, key and timeout, and got {list(options)}")
        method = method.upper()
        headers = {name.title(): value for name, value in options.get("headers", {}).items()}
        body = to_bytes(options["body"]) if "body" in options else None
        if "json" in options:
            body = dumps(options["json"]).encode()
            headers.setdefault("Content-Type", "application/json")

        def send(token: str, key: str | None) -> Response:
            keyed = {} if key is None else {_KEY_HEADER: protected_headers(token, service, key)[_KEY_HEADER]}
            timeout = options.get("timeout", _TIMEOUT)
            return self._proxies[service].send(token, method, path, body, headers | keyed, timeout)

        def is_settled(response: Response) -> bool:
            return response.status < 400 or response.headers["Rootfence-Outcome"] == "refused"

        if "key" in options or headers.keys() & {_KEY_HEADER, f"X-{_KEY_HEADER}"} or is_read_method(method):
            return lambda: self.use(lambda token: send(token, options.get("key")))
        return self._keyed(service, digest(service, method, path, (body or b"").hex()), send, is_settled)

    def _commit(self, service: str, payload: bytes | str, key: str | None) -> Callable[[], Receipt]:
        def send(token: str, key: str) -> Receipt:
            return self.branch.tree.client.commit(token, service, key, payload)

        def is_settled(receipt: Receipt) -> bool:
            return receipt.outcome in ("committed", "declined", "refused", "read")

        if key is not None:
            return lambda: self.use(lambda token: send(token, key))
        return self._keyed(service, digest(service, to_bytes(payload).hex()), send, is_settled)

    def _keyed(
        self, service: str, request: str, send: Callable[[str, str], T], is_settled: Callable[[T], bool]
    ) -> Callable[[], T]:
        """Take the key now and return the call, so that asyncio's calls are numbered before their threads start."""
        with self._lock:
            kept = self._unsettled.get(request)
            # An API gets one key for siblings that send the same key and request, so the carrier's path is a part.
            key = kept.pop(0) if kept else digest(*self.branch.path, self._step, self._count(f"key {service}"))

        def call() -> T:
            settled = False
            try:
                answer = self.use(lambda token: send(token, key))
                settled = is_settled(answer)
                return answer
            finally:
                if not settled:
                    with self._lock:
                        self._unsettled.setdefault(request, []).append(key)

        return call

    def _name(self, name: str, which: str | None) -> str:
        unique = digest(self._step, name, self._count(f"name {name}") if which is None else which)
        return f"{re.sub('[^ -~]', '?', name)[:100]} {unique[:12]}"

    def _count(self, what: str) -> int:
        with self._lock:
            self._counts[what] += 1
            return self._counts[what]


class Whole:
    """A block that is a carrier's whole work. Frameworks wrap or swallow errors, so the work's end is reported here."""

    def __init__(self, work: Work, *, finishes: bool = True) -> None:
        self._work = work
        self._end = work.branch.complete if finishes else work.branch.raise_if_ended
        self._stack = ExitStack()

    def __enter__(self) -> Work:
        self._work.branch.token()
        return self._stack.enter_context(self._work.entered())

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        self._leave(error)
        if error is None:
            self._end()

    async def __aenter__(self) -> Work:
        await in_thread(self._work.branch.token)
        return self.__enter__()

    async def __aexit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        self._leave(error)
        if error is None:
            await in_thread(self._end)

    def _leave(self, error: BaseException | None) -> None:
        self._stack.close()
        if isinstance(error, Exception):
            self._work.branch.raise_if_ended()


def digest(*parts: str | int) -> str:
    return hashlib.sha256(dumps(parts).encode()).hexdigest()[:32]
