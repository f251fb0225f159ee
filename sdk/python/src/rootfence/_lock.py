"""A process that holds a file's lock has proof that every earlier holder of that lock is dead."""

import base64
import ctypes
import hashlib
import os
import secrets
import socket
import struct
import threading
from collections.abc import Iterator
from pathlib import Path

from ._background import log
from ._errors import Error
from ._messages import Json, Sink
from ._settlement import settlement

# A dead process's last admissions may reach the sink late, so the pause between looks only doubles.
_FIRST_PAUSE, _LAST_PAUSE, _PAUSE_AFTER_FAILURE = 0.1, 60.0, 1.0


class Lock:
    """It is held until the process and its forked children have all ended."""

    def __init__(self, fd: int) -> None:
        if not os.pread(fd, 1, 0):
            os.write(fd, secrets.token_hex(16).encode())
            os.fsync(fd)
        self._fd, self._file = fd, os.fstat(fd)
        # A copy must prove nothing, since the original's holder may be alive. It cannot keep either time.
        when = _birth_ns(fd) or self._file.st_ctime_ns
        name = f"{_host()} {self._file.st_dev} {self._file.st_ino} {when} ".encode() + os.pread(fd, 256, 0)
        self._name = base64.urlsafe_b64encode(hashlib.sha256(name).digest()[:9]).decode() + "."
        self._process = f"{self._name}{secrets.token_urlsafe(9)}."

    def holder_prefix(self) -> str:
        """A forked child that has closed its files no longer holds the lock, and must not act under it."""
        try:
            return self._process if os.path.samestat(os.fstat(self._fd), self._file) else ""
        except OSError:
            return ""

    def sweep(self, sink: Sink, service: str, stop: threading.Event) -> None:
        """Tell the sink that the holders of earlier processes have stopped sending."""
        pause, has_warned = _FIRST_PAUSE, False
        while True:
            try:
                for permit in self._left_open(sink, service):
                    sink("Settle", settlement(permit["permit"], "open"))
                    pause = _FIRST_PAUSE
            except Error as error:
                if not has_warned:
                    log.warning("could not report an earlier process's permits; trying again: %s", error)
                pause, has_warned = min(pause, _PAUSE_AFTER_FAILURE), True
            if stop.wait(pause):
                return
            pause = min(2 * pause, _LAST_PAUSE)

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
    import fcntl  # Windows has none, and can use the rest of the package.

    with _taking:
        fd = os.open(path, os.O_CREAT | os.O_RDWR, 0o600)
        file = os.fstat(fd)
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            lock = _held[file.st_dev, file.st_ino] = Lock(fd)
        except BlockingIOError:
            os.close(fd)
            if (file.st_dev, file.st_ino) not in _held:
                raise Error("INVALID", f"a live process holds {path}; give each process its own lock_file") from None
            lock = _held[file.st_dev, file.st_ino]
        except OSError:
            os.close(fd)
            raise
    return lock
