"""Run a short copy of a workload with a mass revoke, and print each storm's times.

Usage: python3 run.py PROGRAM whole-fleet|real-fleet-mass-revoke EFFECTS_PER_SECOND

Single revokes run before the mass revoke and beside it. With timeline.patch, one shard's progress is printed too.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

MASS_AT = 7


def shorten(name: str, rate: int) -> dict[str, object]:
    workload = json.loads((Path(__file__).resolve().parents[2] / "workloads" / f"{name}.json").read_text())
    mass = max(workload["storms"], key=lambda storm: storm["roots"])
    storms = [
        {**mass, "at_s": MASS_AT},
        {"at_s": 2, "roots": 375, "over_s": 4.5, "pick": "random"},
        {"at_s": MASS_AT, "roots": 83, "over_s": 1, "pick": "random"},
        {"at_s": MASS_AT + 1, "roots": 250, "over_s": 3, "pick": "random"},
    ]
    return {**workload, "effects_per_second": rate, "duration_s": MASS_AT + 5, "storms": storms, "limits": {}}


def print_timeline(logs: Path) -> None:
    lines = [line for log in logs.glob("authority*.log") for line in log.read_text().splitlines()]
    points = sorted(line.split()[2:] for line in lines if line.startswith("timeline authority.0 "))
    for at, *figures in points[:6:2] + points[6::5][:6]:
        print(int(at) - int(points[0][0]), *(figure.partition("=")[2] for figure in figures), end="; ")
    print()


def main() -> None:
    program, name, rate = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        workload, report, cluster = (Path(folder) / part for part in ("workload.json", "report.json", "cluster"))
        workload.write_text(json.dumps(shorten(name, int(rate))))
        drill = [program, "drill", workload, "--report", report, "--dir", cluster]
        output = subprocess.run(["timeout", "-k", "3", "75", *drill], capture_output=True, text=True, check=False)
        if not report.exists():
            print(name, "has no report:", output.stderr[-200:])
            return
        found = json.loads(report.read_text())
        for label, s in zip(("mass", "before", "first second", "next three"), found["storms"], strict=True):
            print(f"{label}: ack {s['ack_p50_ms']} {s['ack_p99_ms']}", end=" ")
            print(f"cert {s['certificate_p50_ms']} {s['certificate_p99_ms']}")
        keys = ("ack_max_ms", "certificate_max_ms", "live_p99_ms", "leader_changes", "memory_gib")
        print(name, *(f"{key}={found['measures'][key]:.4g}" for key in keys))
        stale = sum(sum(r["attempts"].values()) for r in found["refusals"] if "STALE_VIEW" in r["why"])
        print(f"failed={found['counts']['live_failed']} stale={stale} rebinds={found['counts']['rebinds_confirmed']}")
        print(*(f"{r['why'][:48]} {r['failed']};" for r in found["refusals"] if r["failed"]))
        print(f"violations={len(found['violations'])}")
        print_timeline(cluster / "logs")


if __name__ == "__main__":
    main()
