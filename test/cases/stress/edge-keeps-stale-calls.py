# mark: by-hand
"""After a peak and all its retries, new effects still fail or wait for seconds.

The nodes share one core with four busy loops. The edges have two, and the generator two or more.
400 effects a second go on throughout, and 25,000 more are offered for 18 s. It does not show in every run.
Exit 1: in most seconds from 7 to 12 s after the peak, the median effect waits over 1 s or fails. --control: no peak.
"""

import statistics

from rig import CONTROL, Drill, run


def main():
    peaks = [] if CONTROL else [{"at_s": 5, "for_s": 18, "effects_per_second": 25000}]
    with Drill(1, 2, duration_s=36, effects_per_second=400, peaks=peaks) as drill:
        drill.crowd(drill.node_cores, 4, 36)
        waits = [second["live_p50_ms"] for second in drill.report()["series"]]
    print("median waits by second, in ms:", *("failed" if w > 1e9 else round(w) for w in waits))
    before, after = statistics.median_low(waits[1:5]), statistics.median_low(waits[30:35])
    later = "failed" if after > 1e9 else f"waited {after:.0f} ms"
    saw = f"the median effect waited {before:.0f} ms at first, and {later} from 7 s after the peak"
    return (2 if before > 300 else int(after > 1000)), saw


run(main)
