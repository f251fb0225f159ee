"""Runs a small cut of real-fleet with a peak, with the servers and the generator on different cores.

journal/overload-with-punctual-retries.md has the results.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path


def cores(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program")
parser.add_argument("report")
parser.add_argument("--nodes", type=cores, default="0-2")
parser.add_argument("--edges", type=cores, default="0-2")
parser.add_argument("--generator", type=cores, default="3-9")
parser.add_argument("--base", type=int, default=4000, help="effects a second")
parser.add_argument("--peak", type=int, default=0, help="effects a second in all, from the fifth second for 20 s")
parser.add_argument("--set", type=json.loads, default={}, help="further keys of the workload")
options, drill_flags = parser.parse_known_args()

workload = json.loads((Path(__file__).resolve().parents[2] / "workloads/real-fleet.json").read_text())
del workload["archive_after_s"]
workload.update(
    roots=4000,
    start_carriers=[5, 60],
    connections=2000,
    clients=30,
    duration_s=35,
    effects_per_second=options.base,
    storms=[{"at_s": 5, "roots": 300, "over_s": 20, "pick": "random", "replace_after_s": 3}],
    limits={},
)
if options.peak:
    workload["peaks"] = [{"at_s": 5, "for_s": 20, "effects_per_second": options.peak - options.base}]
workload.update(options.set)


def place(pid: int) -> None:
    with suppress(OSError, IndexError):
        role = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
        for task in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(
                int(task.name), {"serve": options.nodes, "edge": options.edges}.get(role, options.generator)
            )
            for child in (task / "children").read_text().split():
                place(int(child))


with tempfile.TemporaryDirectory() as folder:
    file = Path(folder, "workload.json")
    file.write_text(json.dumps(workload))
    command = [options.program, "drill", file, "--report", options.report, "--dir", Path(folder, "cluster")]
    with subprocess.Popen(command + drill_flags) as drill:
        while drill.poll() is None:
            place(drill.pid)
            time.sleep(0.5)

report = json.loads(Path(options.report).read_text())
series = report["series"]
print("confirmed, in thousands:", *(second["confirmed"] // 1000 for second in series))
print("live p50, ms:", *(f"{second['live_p50_ms'] or 0:.4g}" for second in series))
print("effects and spawns confirmed in each second of the peak:", sum(s["confirmed"] for s in series[5:25]) // 20)
