# mark: fixed
"""sink-2 is down while the others confirm an effect. They lose power as the answer arrives, and both their logs lose the
batch that they had synced. `last-batch` loses its write unless that was synced, as strace shows.
The group must have that effect, or stop.

--control leaves `last-batch` as it was written."""

import re
from pathlib import Path

import nodes

from disks import *


def start_traced(c, name):
    trace = ["strace", "-D", "-qq", "-f", "--seccomp-bpf", "-o", f"{c.dir}/{name}.trace"]
    trace += ["-y", "-e", f"trace=pwrite64,{SYNCS}", "-e", "signal=none"]
    nodes.Cluster.start(c, name, prefix=trace)


def synced_writes(c, name):
    """Counts the writes to `last-batch` that a sync has followed, or that the kernel was asked to sync and has ended."""
    calls, begun = [], {}
    for thread, text in re.findall(r"^(\d+) +(.*)$", Path(f"{c.dir}/{name}.trace").read_text(), re.MULTILINE):
        if text.endswith("<unfinished ...>"):
            begun[thread] = text
            continue
        call = begun.pop(thread, "") + text
        for kind, pattern in {
            "write": r"pwrite64\(\d+<[^>]*/last-batch>.*= \d+$",
            "sync": r"f(data)?sync\(\d+<[^>]*/last-batch>.*= 0$",
            "begin": r"io_submit\(.*RWF_DSYNC[^}]*/last-batch>.*= 2$",
            "end": r"io_getevents\(\w+, (\d), .*= \1$",
        }.items():
            calls += [kind] * bool(re.match(pattern, call))
    return len(re.findall("write sync|begin end", " ".join(calls)))


shutil.which("strace") or give_up("there is no strace")
with Cluster() as c:
    two = ["sink-0", "sink-1"]
    token = c.carrier("run", ["tickets"])
    for name in two:
        c.stop(name)
        start_traced(c, name)
        c.ready(*c.names, leaders=True) or give_up(f"{name} did not come back")
    c.kill("sink-2")
    c.receipt(token, "before")
    time.sleep(1)
    for name in two:
        os.makedirs(f"{c.dir}/earlier-{name}")
        shutil.copy(c.data(name, "last-batch"), f"{c.dir}/earlier-{name}")
        shutil.copytree(c.data(name, "log"), f"{c.dir}/earlier-{name}/log")
    before = {name: synced_writes(c, name) for name in two}
    receipt = c.receipt(token, "last")
    synced = [name for name in two if CONTROL or synced_writes(c, name) > before[name]]
    c.kill(*two)
    c.reboot(*c.sinks)
    for name in synced:
        os.remove(f"{c.dir}/earlier-{name}/last-batch")
    for name in two:
        shutil.copytree(f"{c.dir}/earlier-{name}", c.data(name), dirs_exist_ok=True)
    c.start(*c.sinks)
    rows = c.ledger("run", 30)
    finish(
        ["the group serves without a confirmed effect"] * bool(rows and receipt not in rows), "nothing was lost unseen"
    )
