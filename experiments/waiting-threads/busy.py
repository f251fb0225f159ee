"""Says when threads wait for a core, from the context switches of a command's processes.

perf record -q --switch-events --sample-cpu -e dummy -o FILE -- rootfence drill ...
perf script -i FILE --show-switch-events -F tid,cpu,time | python3 busy.py CORES FROM_S TO_S
"""

import collections
import re
import sys

CORES, FROM, TO = int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
STEP = 0.0001
LINE = re.compile(r"(\d+) +\[(\d+)\] +([\d.]+): PERF_RECORD_SWITCH (IN|OUT)( preempt)?")

running: dict[str, str] = {}
preempted: dict[str, str] = {}
time_with: collections.Counter[int] = collections.Counter()
waits_with: collections.Counter[int] = collections.Counter()
series: collections.Counter[int] = collections.Counter()
start, last, switches, resumed, moved = 0.0, 0.0, 0, 0, 0
for found in filter(None, map(LINE.search, sys.stdin)):
    thread, core, at, way, was_preempted = found.groups()
    start = start or float(at)
    now = float(at) - start
    if now > TO:
        break
    if now > FROM:
        time_with[len(running)] += now - last
        waits_with[len(running)] += (now - last) * len(preempted)
        for step in range(int(last / STEP), int(now / STEP)):
            series[step] = len(running)
        switches += way == "IN"
    last = now
    if way == "IN":
        running[core] = thread
        if (left := preempted.pop(thread, None)) and now > FROM:
            resumed, moved = resumed + 1, moved + (left != core)
    else:
        running.pop(core, None)
        if was_preempted:
            preempted[thread] = core

total = TO - FROM
print(f"{sum(n * t for n, t in time_with.items()) / total:.1f} cores busy, {switches / total:.0f} switches a second")
print(f"{moved} of {resumed} preempted threads went on at another core")
print("busy cores, share of the time, preempted threads that wait meanwhile")
for n in range(CORES + 1):
    print(f"{n:3} {time_with[n] / total:6.1%} {waits_with[n] / (time_with[n] or 1):5.1f}")
mean = sum(series.values()) / len(series)
values = [series[step] - mean for step in sorted(series)]
energy = sum(v * v for v in values)
print("the number of busy cores correlates with itself, by the lag in ms:")
for lag in (0.5, 1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10, 20, 25, 50, 100, 250):
    print(f"  {lag}: {sum(a * b for a, b in zip(values, values[round(lag / 1000 / STEP) :])) / energy:.2f}", end="")
print()
