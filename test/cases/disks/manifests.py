"""Fails a sync of a store's MANIFEST with EIO, by strace, at every member of a group."""

import contextlib
import glob
import itertools
import re
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from disks import *

shutil.which("strace") or give_up("there is no strace")


def files(c: Cluster, name: str, store: str, pattern: str) -> set[str]:
    return set(glob.glob(c.data(name, "stores", store, pattern)))


@contextlib.contextmanager
def trickle(call: Callable[[int], object]) -> Iterator[None]:
    """Makes a call each second, so that each checkpoint has something to write."""
    ended = threading.Event()

    def run() -> None:
        for n in itertools.count():
            if ended.wait(1):
                return
            call(n)

    caller = threading.Thread(target=run)
    caller.start()
    try:
        yield
    finally:
        ended.set()
        caller.join()


def fail_next_sync(c: Cluster, names: list[str], store: str) -> None:
    """Returns once each node has exited. With --control the sync succeeds, and the node is killed after it."""
    for name in names:
        fault = [] if CONTROL else ["-e", "inject=fsync,fdatasync:error=EIO:when=1"]
        only = ["-P", max(files(c, name, store, "MANIFEST-*")), "-e", "trace=fsync,fdatasync", "-e", "signal=none"]
        with open(f"{c.dir}/strace-{name}.log", "w") as log:
            argv = ["strace", "-f", *only, *fault, "-p", str(c.procs[name].pid)]
            c.procs["strace-" + name] = subprocess.Popen(argv, stdout=log, stderr=log)
    for name in names:
        until(lambda: "sync(" in Path(f"{c.dir}/strace-{name}.log").read_text(), "no MANIFEST was synced")
        CONTROL and c.kill(name)
        until(lambda: not c.up(name), "a node ran on after a failed sync")


def harm(c: Cluster, name: str) -> str:
    found = re.search(r"^panic: .*|the store is damaged.*", c.log(name), re.MULTILINE)
    return f"{name}: {found[0][:160]}" if found else "" if c.up(name) else f"{name} has exited"
