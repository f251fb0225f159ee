"""The work of a run, an agent, a tool call or a job, and the calls that it makes."""

import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from json import dumps
from typing import Literal, TypedDict, TypeVar, Unpack

from ._ambient import entered, generator_that_enters
from ._branch import INHERITED, Branch
from ._classify import is_read_method
from ._client import CarrierSpec
from ._errors import Error
from ._messages import Receipt, to_bytes
from ._places import Order, Places, digest
from ._proxies import KEY_HEADER, KEY_HEADERS, Proxies, Response, no_proxy
from ._threads import in_thread
from ._token import protected_headers

T = TypeVar("T")
# A proxy gives its API ten minutes by default.
_TIMEOUT = 660.0
_Call = AbstractContextManager[Callable[[], T]]
"""A call, to be made inside its block. An exception that leaves the block says that the caller has no answer."""
_Verdict = Literal["unsettled", "replayed", "new"]
"""Whether an answer settles its write, and if so whether an earlier call made the effect."""


class RequestOptions(TypedDict, total=False):
    body: bytes | str
    json: object
    """In place of `body`."""
    headers: Mapping[str, str]
    key: str | None
    """In place of the derived key. Give one if a retry may make its calls in another order, or leave some out."""
    timeout: float
    """Seconds of silence after which an attempt is given up."""


class Work:
    """One attempt at one step of a carrier."""

    def __init__(self, proxies: Mapping[str, Proxies], branch: Branch, places: Places | None = None) -> None:
        self.branch = branch
        """For adapters."""
        self.places = places or Places()
        """For adapters."""
        self.is_edited = False
        """For adapters: its input may have changed, so a write that differs from an earlier attempt's is new."""
        self.scope: tuple[str, ...] = ()
        """For adapters: the step and the delegates that lead to it from a framework's task."""
        self.is_delegate = False
        """For adapters."""
        self._proxies = proxies
        self._diverged = False

    def request(self, service: str, method: str, path: str, **options: Unpack[RequestOptions]) -> Response:
        """Call a protected HTTP API, and return the API's own answer. The proxy's refusals are raised."""
        with self._request(service, method, path, options) as call:
            return call()

    async def arequest(self, service: str, method: str, path: str, **options: Unpack[RequestOptions]) -> Response:
        with self._request(service, method, path, options) as call:
            return await in_thread(call)

    def commit(self, service: str, payload: bytes | str, *, key: str | None = None) -> Receipt:
        """Make an effect at a service that takes `Client.commit`."""
        with self._commit(service, payload, key) as call:
            return call()

    async def acommit(self, service: str, payload: bytes | str, *, key: str | None = None) -> Receipt:
        with self._commit(service, payload, key) as call:
            return await in_thread(call)

    def use(self, call: Callable[[str], T]) -> T:
        """Lend the token to any other call, such as a guard's. The call is repeated while it raises SUSPENDED."""
        self.places.on_use("write")
        return self.branch.use(call, lent=True)

    def delegate(
        self, name: str, *, services: Sequence[str] | None = None, allow: Sequence[str] | None = None
    ) -> "Whole":
        """Run the block of a `with` or `async with` under a new carrier. By default it has its parent's rights."""
        ordinal = self.places.ordinal(name)
        work = self.child(self.places.name(name, ordinal), services, allow)
        work.scope, work.is_delegate = (*self.scope, f"{name} {ordinal}"), True
        work.places.follow(self.places, name)
        return Whole(work)

    # The rest is for adapters.

    def child(self, name: str, services: Sequence[str] | None = None, allow: Sequence[str] | None = None) -> "Work":
        spec = CarrierSpec(name, INHERITED if services is None else services, "task", allow)
        return self._derived(self.branch.child(spec))

    def agent(self, name: str, which: str) -> "Work":
        """Return the work of an agent that this work has started."""
        return self.child(self.places.name(name, which))

    def unsaved(self, *start: str) -> "Work":
        """Return this work as one whose model a retry asks anew from the `start`, so that its tool calls get other ids.

        In a job its steps then number their writes together. A retry's write meets the first attempt's at its place.
        """
        if not self.branch.tree.is_job or self.places.shared:
            return self
        step = self.places.step
        id = digest(step, "unsaved", *start)
        order = self.branch.orders.setdefault(id, Order(id))
        return self._derived(self.branch, Places(step, order))

    def before_model(self) -> None:
        """Spawn the agent's carrier, and raise if that is known to be revoked."""
        self.branch.between_turns = False
        self.branch.check()
        # A job that began again would ask the model anew, and its calls would get other keys.
        self.branch.tree.when_suspended = "wait"

    def step(self, *ids: str) -> "Work":
        """Return the work of one tool call or node. It raises if the carrier is known to be revoked."""
        self.branch.raise_if_ended()
        # A node that began again might ask a model anew.
        self.branch.tree.when_suspended = "wait"
        return self._derived(self.branch, Places(digest(self.places.step, *ids), self.places.shared))

    def job(self, name: str, which: str | None = None) -> "Work":
        """Spawn a job's carrier, and return its work. Without `which`, each call means another job."""
        job = self.successor(name, which)
        job.branch.token()
        # A job that began again would queue its jobs again, at each beginning.
        self.branch.tree.when_suspended = "wait"
        return job

    def successor(self, name: str, which: str | None) -> "Work":
        """Return the work of a job that is queued outside this work's body."""
        return self._derived(self.branch.child(CarrierSpec(self.places.name(name, which), INHERITED, "job")))

    def entered(self) -> AbstractContextManager["Work"]:
        return entered(self)

    def _derived(self, branch: Branch, places: Places | None = None) -> "Work":
        work = Work(self._proxies, branch, places)
        work.is_edited, work.scope, work.places.on_use = self.is_edited, self.scope, self.places.on_use
        return work

    def _request(self, service: str, method: str, path: str, options: RequestOptions) -> _Call[Response]:
        if service not in self._proxies:
            raise no_proxy(service)
        if options.keys() - RequestOptions.__optional_keys__ or options.keys() >= {"body", "json"}:
            raise Error("INVALID", f"a request takes body or json, headers, key and timeout, and got {list(options)}")
        method = method.upper()
        headers = {name.title(): value for name, value in options.get("headers", {}).items()}
        headers = {name: value for name, value in headers.items() if name not in KEY_HEADERS or value.strip()}
        body = to_bytes(options["body"]) if "body" in options else None
        if "json" in options:
            body = dumps(options["json"]).encode()
            headers.setdefault("Content-Type", "application/json")

        def send(token: str, key: str | None) -> Response:
            keyed = {} if key is None else {KEY_HEADER: protected_headers(token, service, key)[KEY_HEADER]}
            timeout = options.get("timeout", _TIMEOUT)
            return self._proxies[service].send(token, method, path, body, headers | keyed, timeout)

        if not is_read_method(method):
            self.places.on_use("write")
        key = options.get("key")
        if key is not None or headers.keys() & KEY_HEADERS or is_read_method(method):
            return nullcontext(lambda: self.branch.use(lambda token: send(token, key)))
        return self._keyed(service, digest(service, method, path, (body or b"").hex()), send, _verdict_of_response)

    def _commit(self, service: str, payload: bytes | str, key: str | None) -> _Call[Receipt]:
        def send(token: str, key: str) -> Receipt:
            return self.branch.tree.client.commit(token, service, key, payload)

        self.places.on_use("write")
        if key is not None:
            return nullcontext(lambda: self.branch.use(lambda token: send(token, key)))
        return self._keyed(service, digest(service, to_bytes(payload).hex()), send, _verdict_of_receipt)

    @contextmanager
    def _keyed(
        self, service: str, request: str, send: Callable[[str, str], T], verdict_of: Callable[[T], _Verdict]
    ) -> Iterator[Callable[[], T]]:
        """The key is taken and given back in the caller's own task, since a cancelled call's thread goes on."""
        if self._diverged:
            raise _divergence()
        number = self.places.take(service, request)
        settled, answered = False, threading.Event()
        earlier = self.places.take_turn(service, answered)
        tried: list[int] = []
        own_key = self.places.key_of_write(self.branch.path, request, number)

        def send_at(place: int) -> T:
            tried.append(place)
            key = own_key if place == number else self.places.key(self.branch.path, place)
            return self.branch.use(lambda token: send(token, key))

        def call() -> T:
            nonlocal settled
            # A model that is asked anew may move a write, which must not be out before an earlier one's KEY_REUSED.
            # Any attempt may be a retry: a job that its parent adds again bears no trace of its first copy.
            # An edit may move one to a free place, which the writes before it must fill first.
            in_turn = self.is_edited or self.places.shared
            if in_turn and earlier:
                earlier.wait()
            if in_turn and service in self.places.caught_up:
                answered.set()
            answer = self.places.search(service, request, number, send_at) if self.is_edited else send_at(number)
            settled = verdict_of(answer) != "unsettled"
            if in_turn and tried == [number] and verdict_of(answer) == "new":
                self.places.caught_up.add(service)
            return answer

        try:
            yield call
        except BaseException as error:
            self.places.give_back(request, number)
            if isinstance(error, Error) and error.reason == "KEY_REUSED":
                # Later writes may have moved to free places, where they would act a second time.
                self._diverged = True
                if self.branch.tree.is_job:
                    self.branch.tree.halted = _divergence()
            raise
        finally:
            answered.set()
        if not settled:
            self.places.give_back(request, number)


def _verdict_of_response(response: Response) -> _Verdict:
    if response.status >= 400 and (response.headers["Rootfence-Outcome"] != "refused" or response.redirected):
        return "unsettled"
    # The answer at the end of a redirect does not say whether the write before it was a replay.
    return "replayed" if response.headers["Rootfence-Replayed"] or response.redirected else "new"


def _verdict_of_receipt(receipt: Receipt) -> _Verdict:
    if receipt.outcome not in ("committed", "declined", "refused", "read"):
        return "unsettled"
    return "replayed" if receipt.replayed else "new"


def _divergence() -> Error:
    return Error(
        "KEY_REUSED", "this retry's writes differ from an earlier attempt's; give each write a key of your own"
    )


class Whole:
    """A block that is a carrier's whole work. Frameworks wrap or swallow errors, so the work's end is reported here."""

    def __init__(self, work: Work, *, finishes: bool = True) -> None:
        self._work = work
        self._end = work.branch.complete if finishes else work.branch.raise_if_ended
        self._stack = ExitStack()

    def __enter__(self) -> Work:
        generator = generator_that_enters(self._work)
        self._work.branch.token()
        return self._stack.enter_context(entered(self._work, generator))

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
        if self._work.is_delegate:
            self._work.places.hand_over(self._work.branch.path)
        if isinstance(error, Exception):
            self._work.branch.raise_if_ended()
