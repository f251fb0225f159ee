"""Runs blocking calls beside their callers. No call waits for a thread, and no thread keeps the process alive.

Starting a thread can cost more than a whole request, so a thread that has ended its call waits a while for another.
"""

import queue
import threading
from collections.abc import Callable

from ._fork import begin_in_each_process

_Inbox = queue.SimpleQueue[Callable[[], object]]
_MAX_IDLE_SECONDS = 5.0


class _Workers:
    def __init__(self) -> None:
        begin_in_each_process(self)

    def begin(self) -> None:
        self._idle: list[_Inbox] = []

    def start(self, call: Callable[[], object]) -> None:
        try:
            inbox = self._idle.pop()
        except IndexError:
            inbox = queue.SimpleQueue()
            threading.Thread(target=self._serve, args=(inbox,), name="rootfence", daemon=True).start()
        inbox.put(call)

    def _serve(self, inbox: _Inbox) -> None:
        while True:
            try:
                inbox.get(timeout=_MAX_IDLE_SECONDS)()
                self._idle.append(inbox)
            except queue.Empty:
                try:
                    return self._idle.remove(inbox)
                except ValueError:
                    continue  # A caller has just taken this thread.


workers = _Workers()
