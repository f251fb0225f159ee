"""Settles the permits whose holder has fallen silent, and those that a revoke waits for."""

import base64
import inspect
import threading
import time
from collections.abc import Callable

from ._adapters import is_own
from ._background import log
from ._errors import Error, backoff, retry_blocking
from ._messages import Attempt, Json, Resolution, Sink, upstream_key
from ._settlement import settlement

# The sink holds a poll for this long, unless a fence ends it.
_POLL_INTERVAL = 0.2
_BUSY_POLL_INTERVAL = 0.02
_SETTLE_FOR = 5.0
_MAX_RUNNING = 256
_MAX_LISTED = 1 << 16
_DECIDED = ("committed", "refused", "failed", "unknown")


class Resolver:
    def __init__(
        self, sink: Sink, service: str, resolve: Callable[[Attempt], Resolution], resolves: Callable[[str], bool] | None
    ) -> None:
        self._sink = sink
        self._service = service
        self._resolve = resolve
        self._resolves = resolves
        self._listing_fails = False
        self._lock = threading.Lock()
        self._running: set[str] = set()
        # For each attempt: how often it failed to resolve, and when to try again.
        self._setbacks: dict[str, tuple[int, float]] = {}

    def run(self, stop: threading.Event) -> None:
        if self._resolves is None:
            log.warning(
                "this resolver can find attempts but not void them; "
                "give its effects a void_scope, and run_resolver a function `resolves` that takes that scope"
            )
        while not stop.is_set():
            began = time.monotonic()
            for permit in self._take(self._list_due()):
                threading.Thread(target=self._settle, args=(permit,), name="rootfence-resolver", daemon=True).start()
            pause = _POLL_INTERVAL if self._listing_fails else _BUSY_POLL_INTERVAL
            stop.wait(began + pause - time.monotonic())

    def _list_due(self) -> list[Json]:
        permits: list[Json] = []
        page_token = ""
        request = {
            "service": self._service,
            "dueOnly": True,
            "voidableOnly": True,
            "waitMs": round(1000 * _POLL_INTERVAL),
        }
        try:
            while True:
                page = self._sink("ListPermits", {**request, "pageToken": page_token})
                permits += page.get("permits", [])
                page_token = page.get("nextPageToken", "")
                if not page_token or len(permits) >= _MAX_LISTED:
                    break
            self._listing_fails = False
        except Error as error:
            if not self._listing_fails:
                log.warning("could not list due permits; trying again: %s", error)
            self._listing_fails = True
        return permits

    def _take(self, permits: list[Json]) -> list[Json]:
        """Those that have failed least go first, and among them the ones that a revoke waits for."""
        due = {permit["attemptId"]: permit for permit in permits if _is_ours(permit) and self._takes(permit)}
        now = time.monotonic()
        with self._lock:
            setbacks = self._setbacks = {name: self._setbacks.get(name, (0, now)) for name in due}
            ready = [name for name in due if name not in self._running and setbacks[name][1] <= now]
            ready.sort(key=lambda name: (setbacks[name][0], not due[name].get("fenced")))
            taken = ready[: _MAX_RUNNING - len(self._running)]
            self._running.update(taken)
        return [due[name] for name in taken]

    def _takes(self, permit: Json) -> bool:
        try:
            answer = self._resolves is None or self._resolves(permit.get("voidScope", ""))
            return bool(answer) and not inspect.isawaitable(answer)  # An awaitable is true whatever it will say.
        except Exception:
            return False  # A scope that it cannot read is another's.

    def _settle(self, permit: Json) -> None:
        attempt = _attempt_of(self._service, permit)
        try:
            found = self._resolve(attempt)
            if found.outcome == "open":
                self._set_back(attempt.id)
                return
            if found.outcome not in _DECIDED:
                raise ValueError(f"the resolver returned {found.outcome!r}; return {', '.join(_DECIDED)} or open")
            if found.outcome in ("failed", "unknown") and self._resolves is None:
                raise LookupError(
                    "the resolver has not found the attempt, which may be another upstream's; "
                    "give run_resolver `resolves`, or run rootfence permit settle"
                )
            request = settlement(permit["permit"], found.outcome, found.result)
            retry_blocking(lambda: self._sink("Settle", request), _SETTLE_FOR)
        except Exception as error:
            failures = self._set_back(attempt.id)
            if failures == 1:
                log.warning("could not resolve attempt %s; trying again: %r", attempt.id, error)
        finally:
            with self._lock:
                self._running.discard(attempt.id)

    def _set_back(self, attempt_id: str) -> int:
        """Put an undecided attempt behind the others, and return how often that has happened."""
        with self._lock:
            failures = self._setbacks.get(attempt_id, (0, 0.0))[0] + 1
            self._setbacks[attempt_id] = (failures, time.monotonic() + backoff(failures))
        return failures


def _is_ours(permit: Json) -> bool:
    return permit.get("voidable") is True and is_own(permit)


def _attempt_of(service: str, permit: Json) -> Attempt:
    digest = base64.b64decode(permit.get("payloadDigest", ""))
    return Attempt(
        id=permit["attemptId"],
        carrier=permit["carrier"],
        key=permit["key"],
        operation=permit.get("operation", ""),
        upstream_key=upstream_key(permit.get("holder", ""), service, permit["carrier"], permit["key"], digest),
        void_scope=permit.get("voidScope", ""),
        external_ref=permit.get("externalRef", ""),
        holder_state=permit.get("holderState", ""),
    )
