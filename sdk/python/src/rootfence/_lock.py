"""A process that holds a file's lock has proof that every earlier holder of that lock is dead."""

import base64
import ctypes
import hashlib
import itertools
import os
import secrets
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ._background import log
from ._errors import Error
from ._fork import begin_in_each_process
from ._messages import Json, Sink
from ._settlement import settlement

# A dead process's last admissions may reach the sink late, so the pause between looks only doubles.
_FIRST_PAUSE, _LAST_PAUSE, _PAUSE_AFTER_FAILURE = 0.1, 60.0, 1.0
_PAUSE_FOR_FORKS = 5.0


class Lock:
    """It is held until the process and its forked children have all ended.

    So it proves nothing about one child, which takes the lock of a numbered file beside `path` when it first acts.
    """

    def __init__(self, fd: int, path: str = "") -> None:
        if not os.pread(fd, 1, 0):
            os.write(fd, secrets.token_hex(16).encode())
            os.fsync(fd)
        self._fd, self._file = fd, os.fstat(fd)
        # A copy must prove nothing, since the original's holder may be alive. It cannot keep either time.
        when = _birth_ns(fd) or self._file.st_ctime_ns
        name = f"{_host()} {self._file.st_dev} {self._file.st_ino} {when} ".encode() + os.pread(fd, 256, 0)
        self._name = base64.urlsafe_b64encode(hashlib.sha256(name).digest()[:9]).decode() + "."
        self._process = f"{self._name}{secrets.token_urlsafe(9)}."
        self._path, self._pid = path, os.getpid()
        begin_in_each_process(self)

    def begin(self) -> None:
        self._taking = threading.Lock()
        self._own = self if self._pid == os.getpid() else None

    def of_this_process(self) -> "Lock":
        with self._taking:
            if not self._own:
                try:
                    self._own = _take_numbered(self._path)
                except OSError as error:
                    log.warning("this process has no lock file of its own, so nothing will prove its death: %s", error)
                    self._own = self
            return self._own

    def holder_prefix(self) -> str:
        """A forked child that has closed its files no longer holds the lock, and must not act under it."""
        try:
            return self._process if os.path.samestat(os.fstat(self._fd), self._file) else ""
        except OSError:
            return ""

    def sweep(self, sink: Sink, service: str, stop: threading.Event) -> None:
        """Tell the sink that the holders of earlier processes, and of dead forks, have stopped sending."""
        pause, due, has_warned = _FIRST_PAUSE, 0.0, False
        while True:
            try:
                if time.monotonic() >= due:
                    pause = _FIRST_PAUSE if self._report(sink, service) else pause
                    due, pause = time.monotonic() + pause, min(2 * pause, _LAST_PAUSE)
                for path in itertools.takewhile(os.path.exists, _numbered(self._path)) if self._reports_forks else ():
                    with _unless_held(path) as lock:
                        if lock:
                            lock._report(sink, service)
            except (Error, OSError) as error:
                if not has_warned:
                    log.warning("could not report an earlier process's permits; trying again: %s", error)
                pause, has_warned = min(pause, _PAUSE_AFTER_FAILURE), True
                due, pause = time.monotonic() + pause, 2 * pause
            if stop.wait(min(due - time.monotonic(), _PAUSE_FOR_FORKS)):
                return

    @property
    def _reports_forks(self) -> bool:
        return self in _held.values()

    def _report(self, sink: Sink, service: str) -> bool:
        """Return whether earlier holders of the lock had left any permit."""
        found = False
        for permit in self._left_open(sink, service):
            sink("Settle", settlement(permit["permit"], "open"))
            found = True
        return found

    def _left_open(self, sink: Sink, service: str) -> Iterator[Json]:
        page_token, unreachable = "", []
        while True:
            page = sink("ListPermits", {"service": service, "holderPrefix": self._name, "pageToken": page_token})
            for permit in page.get("permits", []):
                holder = permit.get("holder", "")
                is_earlier = holder.startswith(self._name) and not holder.startswith(self._process)
                if is_earlier and permit.get("holderState") != "stopped":
                    yield permit
            unreachable += page.get("unreachable", [])
            if not (page_token := page.get("nextPageToken", "")):
                break
        if unreachable:
            raise Error("UNAVAILABLE", f"{unreachable[0]} did not answer")


def _host() -> str:
    """A Pod keeps its host name when it moves with its volume, and its process on the old machine may still run."""
    machine = os.environ.get("ROOTFENCE_MACHINE")
    if not machine and os.environ.get("KUBERNETES_SERVICE_HOST"):
        try:
            machine = Path("/proc/sys/kernel/random/boot_id").read_text(encoding="ascii").strip()
        except OSError:
            machine = secrets.token_hex(16)  # The lock then proves nothing.
    return f"{socket.gethostname()}@{machine}" if machine else socket.gethostname()


def _birth_ns(fd: int) -> int:
    """Return 0 unless Linux knows when the file was made. Python's own stat leaves that out."""
    empty_path, birth_flag, birth_offset = 0x1000, 0x800, 80
    statx, answer = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(256)
    if statx is None or statx(fd, b"", empty_path, birth_flag, answer) != 0:
        return 0
    (known,) = struct.unpack_from("I", answer.raw)
    seconds, nanoseconds = struct.unpack_from("qI", answer.raw, birth_offset)
    return int(seconds * 10**9 + nanoseconds) if known & birth_flag else 0


_held: dict[tuple[int, int], Lock] = {}
_taking = threading.Lock()


def take_lock(path: str | os.PathLike[str]) -> Lock:
    """The guards of one process may share a file."""
    with _taking:
        if lock := _take(path, os.path.abspath(path)):
            _held[lock._file.st_dev, lock._file.st_ino] = lock
            return lock
        file = os.stat(path)
        if (file.st_dev, file.st_ino) not in _held:
            raise Error("INVALID", f"a live process holds {path}; give each process its own lock_file")
        return _held[file.st_dev, file.st_ino]


def _numbered(path: str) -> Iterator[str]:
    return (f"{path}.fork{number}" for number in itertools.count(1))


def _take_numbered(first: str) -> Lock:
    return next(lock for path in _numbered(first) if (lock := _take(path, first)))


def _take(path: str | os.PathLike[str], first: str = "") -> Lock | None:
    """Return None if the file is locked."""
    import fcntl  # Windows has none, and can use the rest of the package.

    fd = os.open(path, os.O_CREAT | os.O_RDWR, 0o600)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return Lock(fd, first)
    except OSError as error:
        os.close(fd)
        if isinstance(error, BlockingIOError):
            return None
        raise


@contextmanager
def _unless_held(path: str) -> Iterator[Lock | None]:
    import fcntl

    lock = _take(path)
    try:
        yield lock
    finally:
        if lock:
            fcntl.flock(lock._fd, fcntl.LOCK_UN)  # A child that was forked meanwhile has a copy of the descriptor.
            os.close(lock._fd)


class Sweeper:
    """Sweeps for one guard, under the lock of each process that uses the guard."""

    def __init__(self, lock: Lock, sink: Sink, service: str) -> None:
        self._lock, self._sink, self._service = lock, sink, service
        begin_in_each_process(self)
        self.holder_prefix()

    def begin(self) -> None:
        self._starting, self._closing = threading.Lock(), threading.Event()
        self._thread: threading.Thread | None = None

    def holder_prefix(self) -> str:
        """The first call in a process takes its lock, and starts its sweep."""
        lock = self._lock.of_this_process()
        with self._starting:
            if not self._thread:
                sweep = (self._sink, self._service, self._closing)
                self._thread = threading.Thread(target=lock.sweep, args=sweep, name="rootfence-sweep", daemon=True)
                self._thread.start()
        return lock.holder_prefix()

    def close(self, timeout: float) -> None:
        """A short run must report its predecessor's permits too."""
        self._closing.set()
        if self._thread:
            self._thread.join(timeout)
