"""The guard's two threads. Each runs only while it has work, and neither holds up the end of the process."""

import contextlib
import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator

from ._errors import Error, backoff, is_transient
from ._fork import begin_in_each_process
from ._messages import Json, Sink

log = logging.getLogger("rootfence")

# This keeps a holder's silence under the second after which the sink may call a resolver.
_PULSE_INTERVAL = 0.3
_MAX_LEFTOVERS = 1 << 16


class Pulse:
    """Checks the permits of slow acts again and again, which tells the sink that their holder is alive."""

    def __init__(self, sink: Sink) -> None:
        self._sink = sink
        begin_in_each_process(self)

    def begin(self) -> None:
        self._lock = threading.Lock()
        self._began: dict[str, float] = {}
        self._thread: threading.Thread | None = None

    @contextlib.contextmanager
    def during(self, permit: str) -> Iterator[None]:
        with self._lock:
            self._began[permit] = time.monotonic()
            self._thread = _keep_running(self._thread, self._beat)
        try:
            yield
        finally:
            with self._lock:
                self._began.pop(permit, None)

    def _beat(self) -> None:
        while True:
            time.sleep(_PULSE_INTERVAL)
            with self._lock:
                if not self._began:
                    self._thread = None
                    return
                slow = [p for p, began in self._began.items() if time.monotonic() - began >= _PULSE_INTERVAL]
            for permit in slow:
                # The act has begun, so no answer can change anything.
                with contextlib.suppress(Error):
                    self._sink("CheckPermit", {"permit": permit})


class Leftovers:
    """Repeats, until the sink answers, the calls that their callers stopped waiting for."""

    def __init__(self, sink: Sink) -> None:
        self._sink = sink
        self._closed = False
        begin_in_each_process(self)

    def begin(self) -> None:
        self._changed = threading.Condition()
        self._calls: deque[tuple[str, Json]] = deque()
        self._thread: threading.Thread | None = None

    def add(self, method: str, request: Json) -> None:
        """Block while too many wait, which slows callers down and forgets nothing."""
        with self._changed:
            self._changed.wait_for(lambda: len(self._calls) < _MAX_LEFTOVERS or self._closed)
            if self._closed:
                log.warning("the guard is closed, so a permit may stay open")
                return
            self._calls.append((method, request))
            self._thread = _keep_running(self._thread, self._send_all)

    def close(self, timeout: float) -> int:
        """Return how many calls were still unanswered after the timeout."""
        with self._changed:
            self._changed.wait_for(lambda: not self._calls, timeout)
            self._closed = True
            self._changed.notify_all()
            return len(self._calls)

    def _send_all(self) -> None:
        failures = 0
        while True:
            with self._changed:
                if not self._calls or self._closed:
                    self._thread = None
                    return
                method, request = self._calls[0]
            try:
                self._sink(method, request)
                failures = 0
            except Error as error:
                failures = failures + 1 if may_pass(error) else 0
            with self._changed:
                if failures:
                    self._calls.rotate(-1)
                else:
                    self._calls.popleft()
                    self._changed.notify_all()
            if failures:
                time.sleep(backoff(failures))


def may_pass(error: Error) -> bool:
    """A service's key may be revoked before its file has the new one."""
    return is_transient(error) or error.reason == "UNAUTHENTICATED"


def _keep_running(thread: threading.Thread | None, work: Callable[[], None]) -> threading.Thread:
    """Start a thread unless it runs."""
    if thread is None or not thread.is_alive():
        thread = threading.Thread(target=work, name="rootfence-guard", daemon=True)
        thread.start()
    return thread
