# mark: fixed
"""sink-2 is down while the others confirm an effect. They lose power as the answer arrives, and both their logs lose the
batch that they had synced. `last-batch` loses its write unless a sync had ended after it, as strace shows.
The group must stop, and not go on without that effect.

--control leaves `last-batch` as it was written."""

import re
from pathlib import Path

import nodes

from disks import *


def start_traced(c, name):
    trace = ["strace", "-D", "-qq", "-f", "--seccomp-bpf", "-o", f"{c.dir}/{name}.trace"]
    trace += ["-P", c.data(name, "last-batch"), "-e", "trace=pwrite64,fsync,fdatasync", "-e", "signal=none"]
    nodes.Cluster.start(c, name, prefix=trace)


def ended_calls(c, name):
    return re.findall(r"(pwrite64|sync).*\) += \d+$", Path(f"{c.dir}/{name}.trace").read_text(), re.MULTILINE)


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
    before = {name: len(ended_calls(c, name)) for name in two}
    receipt = c.receipt(token, "last")
    synced = [name for name in two if CONTROL or "pwrite64 sync" in " ".join(ended_calls(c, name)[before[name] :])]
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
