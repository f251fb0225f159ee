"""Run one drill, and print what each tier of processes did during its timed traffic.

Usage: python3 run.py FROM_S TO_S TIMEOUT_S PROGRAM WORKLOAD [FLAGS OF THE DRILL]

The window is read from /proc, so this needs Linux. The drill's output and report go to the current directory.
"""

import json
import os
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
TIERS = ("gen", "edge", "sink", "auth", "upstream")
MEASURES = {
    "rate": "effects_per_second",
    "us": "cpu_us_per_effect",
    "gen_us": "generator_cpu_us_per_effect",
    "late": "generator_lateness_p99_ms",
    "live50": "live_p50_ms",
    "live99": "live_p99_ms",
    "ack99": "ack_p99_ms",
    "cert50": "certificate_p50_ms",
    "cert99": "certificate_p99_ms",
    "certmax": "certificate_max_ms",
    "elections": "leader_changes",
    "gib": "memory_gib",
}


@dataclass
class Sample:
    at: float
    machine: list[int]
    events: dict[str, int]
    processes: dict[str, tuple[str, int, int]]  # tier, user ticks, kernel ticks
    threads: dict[str, tuple[str, int, int]]  # tier, ns on a core, ns waiting for a core


def tier_of(pid: str, drill: int) -> str | None:
    if int(pid) == drill:
        return "gen"
    command = Path(f"/proc/{pid}/cmdline").read_text()
    marks = {"edge.json": "edge", "/sink-": "sink", "/authority-": "auth", "\0upstream\0": "upstream"}
    return next((tier for mark, tier in marks.items() if mark in command), None)


def count_events() -> dict[str, int]:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = dict(zip(names, values, strict=True))
    switches = Path("/proc/stat").read_text().partition("ctxt")[2].split()[0]
    return {"connects": int(tcp["ActiveOpens"]), "segments": int(tcp["OutSegs"]), "switches": int(switches)}


def sample(drill: int) -> Sample:
    machine = [int(n) for n in Path("/proc/stat").read_text().split()[1:9]]
    result = Sample(time.monotonic(), machine, count_events(), {}, {})
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            tier = tier_of(pid, drill) if drill in (int(pid), int(fields[1])) else None
            if tier is None:
                continue
            result.processes[pid] = (tier, int(fields[11]), int(fields[12]))
            for task in Path(f"/proc/{pid}/task").iterdir():
                ran, waited, _ = (task / "schedstat").read_text().split()
                result.threads[task.name] = (tier, int(ran), int(waited))
        except OSError:
            continue  # The process or thread has ended.
    return result


def describe(first: Sample, last: Sample) -> None:
    seconds = last.at - first.at
    user, nice, system, idle, disk, irq, soft, stolen = (
        (b - a) / TICKS / seconds for a, b in zip(first.machine, last.machine, strict=True)
    )
    kernel = system + irq + soft
    print(f"cores user {user + nice:.1f} kernel {kernel:.1f} idle {idle:.1f} disk {disk:.1f} stolen {stolen:.1f}")
    print(*(f"{name}/s={(last.events[name] - n) / seconds:.0f}" for name, n in first.events.items()))
    for tier in TIERS:
        used = changes(first.processes, last.processes, tier, TICKS * seconds)
        threads = changes(first.threads, last.threads, tier, 1e9 * seconds)
        if used and threads:
            print(
                f"{tier} {sum(map(sum, used)):.2f} (kernel {sum(k for _, k in used):.1f},",
                f"most {max(map(sum, used)):.1f}, thread {max(r for r, _ in threads):.2f},",
                f"wait {sum(w for _, w in threads):.1f})",
            )


def changes(
    first: dict[str, tuple[str, int, int]], last: dict[str, tuple[str, int, int]], tier: str, unit: float
) -> list[tuple[float, float]]:
    pairs = ((first.get(key, (tier, 0, 0)), now) for key, now in last.items() if now[0] == tier)
    return [((now[1] - then[1]) / unit, (now[2] - then[2]) / unit) for then, now in pairs]


def summarize(report: Path) -> None:
    if not report.exists():
        print("no report")
        return
    found = json.loads(report.read_text())
    print(" ".join(f"{name}={found['measures'].get(key) or 0:.6g}" for name, key in MEASURES.items()))
    counts = found["counts"]
    print(f"failed={counts['live_failed']}/{counts['live_offered']} violations={len(found['violations'])}")
    print("storms", [(s["revokes"], s["certificate_p50_ms"], s["certificate_p99_ms"]) for s in found["storms"]])
    for key in ("live_p50_ms", "live_p99_ms", "generator_lateness_p99_ms"):
        print(key[:8], *(f"{point[key] or 0:.4g}" for point in found["series"][1:40:3]))
    for refusal in found["refusals"][:4]:
        print(refusal["why"][:70], refusal["failed"], sum(refusal["attempts"].values()))
    print(*(note[:24] for note in found["notes"] if "calls waited" in note))
    print(*(f"{key}={found['measures'][key]:.2f}" for key in ("leader_busy_share", "calls_busy_share")))
    for violation in found["violations"][:2]:
        print(str(violation)[:200])


def main() -> None:
    start, end, timeout = (float(n) for n in sys.argv[1:4])
    log, report = Path("drill.log"), Path("report.json")
    report.unlink(missing_ok=True)
    command = ["timeout", "-k", "5", str(timeout), sys.argv[4], "drill", *sys.argv[5:], "--report", str(report)]
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as guard:
        while guard.poll() is None and "timed traffic begins" not in log.read_text():
            time.sleep(0.1)
        began = time.monotonic()
        if guard.poll() is None:
            parent = ["ps", "-o", "pid=", "--ppid", str(guard.pid)]
            drill = int(subprocess.check_output(parent))
            time.sleep(start)
            first = sample(drill)
            time.sleep(max(0, began + end - time.monotonic()))
            describe(first, sample(drill))
    timed = log.read_text().partition("timed traffic begins")[2].partition("msg=auditing")[0]
    print("thousands/s", *(int(n) // 1000 for n in re.findall(r"effects/s=(\d+)", timed)))
    summarize(report)


if __name__ == "__main__":
    main()
