# mark: heavy
"""In a deep peak, JSON and proxied callers get a far smaller share of their effects accepted than callers in frames.

The nodes and edges share three cores. One drill offers 4,000 effects a second, and another 60,000 for 10 s.
Exit 1: beside those in frames, a kind has under half as many confirmed as in the first. --control: no peak.
"""

from rig import CONTROL, Drill, run


def confirmed_per_frame(**workload):
    fleet = {"effects_per_second": 4000, "connections": 1400, "json_fraction": 0.25, "proxy_services": [2]}
    with Drill(3, 0, **fleet, **workload) as drill:
        counts = {step["name"]: step["count"] for step in drill.report()["callers"]}
    return {kind: counts.get(kind, 0) / counts["frames"] for kind in ("json", "proxied")}


def main():
    calm = confirmed_per_frame(duration_s=8)
    peak = confirmed_per_frame(
        duration_s=12, peaks=[] if CONTROL else [{"at_s": 1, "for_s": 10, "effects_per_second": 56000}]
    )
    shares = {kind: round(peak[kind] / calm[kind], 2) for kind in calm}
    return int(min(shares.values()) < 0.5), f"beside the share of callers in frames, these kinds got {shares}"


run(main)
