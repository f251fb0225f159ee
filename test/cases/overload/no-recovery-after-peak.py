# mark: heavy
"""After a 5 s peak, a cluster with many clients confirms almost nothing at a rate that it carried before.

The nodes have four cores and the generator has the others. It needs taskset, and 12 cores that are nearly idle.
Exit 1: from 15 s after the peak, under half of the base rate is confirmed. --control: no peak.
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
    "duration_s": 33,
    "effects_per_second": 20000,
    "payload_bytes": [400, 1600],
}
if "--control" not in sys.argv:
    WORKLOAD["peaks"] = [{"at_s": 6, "for_s": 5, "effects_per_second": 70000}]


def main():
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 12:
        return 2, "it needs 12 cores"
    folder = tempfile.mkdtemp(prefix="crowded-")
    file, report, log, cluster = (os.path.join(folder, n) for n in ("workload.json", "report.json", "log", "c"))
    with open(file, "w") as f:
        json.dump(WORKLOAD, f)
    # The nodes start on their four cores, so that they size themselves for those.
    with open(log, "w") as out:
        program = os.environ["ROOTFENCE"]
        wrapper = os.path.join(folder, "node")
        with open(wrapper, "w") as f:
            f.write(f'#!/bin/sh\nexec taskset -c {",".join(map(str, cores[-4:]))} "{program}" "$@"\n')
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
        each = [x["confirmed"] for x in r["series"]]
        before, after = sum(each[1:6]) // 5, sum(each[26:32]) // 6
        saw = f"of 20000 a second, {before} were confirmed at first, and {after} from 26 s; {r['counts']['live_failed']} failed"
        return (2 if before < 18000 else int(after < 10000)), saw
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
