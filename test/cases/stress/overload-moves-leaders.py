# mark: heavy
"""Nodes that are short of processors take that for a stalled disk or a slow link, and change leaders with no fault.

The nodes share one core with four busy loops. The edges have two, and the generator two or more.
25,000 effects a second are offered for 24 s,
while roots are revoked. The script syncs a file beside the nodes' data meanwhile, to rule out the disk.
Exit 1: leaders changed three times or more. --control: no peak, and no busy loops.
"""

import os
import time

from rig import CONTROL, Drill, run


def main():
    peaks = [] if CONTROL else [{"at_s": 4, "for_s": 24, "effects_per_second": 25000}]
    storms = [{"at_s": 2, "roots": 100, "over_s": 26, "pick": "random"}]
    with Drill(1, 2, duration_s=32, peaks=peaks, storms=storms) as drill:
        drill.crowd(drill.node_cores, 0 if CONTROL else 4, 32)
        earlier, slowest = len(drill.logs()), 0
        with open(drill.dir + "/probe", "wb", buffering=0) as probe:
            while time.monotonic() < drill.began + 32:
                start = time.monotonic()
                probe.write(b"x")
                os.fdatasync(probe)
                slowest = max(slowest, time.monotonic() - start)
                time.sleep(0.05)
        lines = drill.logs()[earlier:]
        measures = drill.report()["measures"]
    counts = {
        text: sum(text in line for line in lines)
        for text in ("handing the leadership over", "much sooner", "check the link")
    }
    changes = measures["leader_changes"]
    saw = f"leaders changed {changes} times, the longest revoke took {measures['ack_max_ms']} ms, and the longest sync {slowest * 1000:.0f} ms"
    return (2 if changes >= 3 and slowest > 0.3 else int(changes >= 3)), f"{saw}; the logs have {counts}"


run(main)
