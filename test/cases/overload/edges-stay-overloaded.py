# mark: heavy
"""Once 10,000 callers have overloaded the edges, little is confirmed at a rate that they carried before.

It needs 32 idle cores, and three minutes. Exit 1: from 10 s after the peak, under four fifths of the base rate is confirmed.
--control: no peak.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

RATE = 50000


def main() -> tuple[int, str]:
    if len(os.sched_getaffinity(0)) < 32:
        return 2, "it needs 32 cores"
    workload = json.loads((Path(__file__).resolve().parents[3] / "workloads/real-fleet.json").read_text())
    workload.update(roots=10000, effects_per_second=RATE, duration_s=35, storms=[], limits={})
    del workload["archive_after_s"]
    if "--control" not in sys.argv:
        workload["peaks"] = [{"at_s": 5, "for_s": 15, "effects_per_second": 110000}]
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "workload.json"), Path(folder, "report.json")
        file.write_text(json.dumps(workload))
        drill = subprocess.run(
            [os.environ["ROOTFENCE"], "drill", file, "--report", report, "--dir", Path(folder, "cluster")],
            capture_output=True,
            text=True,
            check=False,
        )
        if not report.exists():
            return 2, f"no report: {drill.stderr[-300:]!r}"
        each = [second["confirmed"] for second in json.loads(report.read_text())["series"]]
    before, after = sum(each[1:5]) // 4, sum(each[30:34]) // 4
    saw = f"{before} effects and spawns a second were confirmed at first, and {after} from 30 s"
    return (2 if before < RATE else int(after < 0.8 * before)), saw


status, line = main()
print(line)
sys.exit(status)
