# mark: by-hand
"""Many Go clients take a crowded cluster for silent, and send their calls again, though every node is up.

The nodes are confined to four cores, and the generator has the others, so that only the cluster is crowded.
It needs taskset and 12 cores. Exit 1: over 1% as many attempts end with "fell silent" as effects were offered.
--control: the nodes are not confined.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile

WORKLOAD = {
    "name": "crowded",
    "seed": 1,
    "roots": 4000,
    "carriers_per_root": 20,
    "start_carriers": [20, 20],
    "services": 6,
    "sinks_per_service": 3,
    "external_services": [0, 1, 3, 4, 5],
    "service_skew": 1.4,
    "clients": 1000,
    "duration_s": 15,
    "effects_per_second": int(os.environ.get("RATE", 70000)),
    "payload_bytes": [400, 1600],
}


def main():
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 12:
        return 2, "it needs 12 cores"
    folder = tempfile.mkdtemp(prefix="crowded-")
    file, report, log, cluster = (os.path.join(folder, n) for n in ("workload.json", "report.json", "log", "c"))
    with open(file, "w") as f:
        json.dump(WORKLOAD, f)
    # The nodes start on their four cores, so that they size themselves for those.
    crowd = "--control" not in sys.argv
    with open(log, "w") as out:
        program = os.environ["ROOTFENCE"]
        wrapper = os.path.join(folder, "node")
        with open(wrapper, "w") as f:
            f.write(
                f'#!/bin/sh\nexec taskset -c {",".join(map(str, cores[-4:] if crowd else cores))} "{program}" "$@"\n'
            )
        os.chmod(wrapper, 0o755)
        drill = subprocess.Popen(
            [program, "drill", file, "--report", report, "--dir", cluster, "--program", wrapper],
            stdout=out,
            stderr=out,
            preexec_fn=lambda: os.sched_setaffinity(0, cores[:-4]),
        )
    try:
        drill.wait(170)
        r = json.load(open(report))
        silent = [x for x in r["refusals"] or [] if "fell silent" in x["why"]]
        attempts, m = sum(sum(x["attempts"].values()) for x in silent), r["measures"]
        return int(attempts * 100 > r["counts"]["live_offered"]), (
            f'{attempts} attempts ended with "fell silent", for {r["counts"]["live_offered"]} effects; '
            f"{r['counts']['live_failed']} effects failed; {m['leader_changes']} leader changes; "
            f"the generator was {m['generator_lateness_p99_ms']} ms late at p99"
        )
    except (OSError, ValueError, subprocess.TimeoutExpired) as e:
        return 2, f"no report: {e} {open(log).read()[-300:]!r}"
    finally:
        if drill.poll() is None:
            drill.terminate()
            drill.wait(30)
        shutil.rmtree(folder, ignore_errors=True)


status, line = main()
print(line)
sys.exit(status)
