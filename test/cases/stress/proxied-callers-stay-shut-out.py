# mark: heavy
"""After a peak has overloaded the edges, effects go on failing at a rate that was carried before.

The three edges share one core with a busy loop. The nodes have two, and the generator two or more.
There are 6,000 separate callers and a
proxied service. 1,000 effects a second go on throughout, and 20,000 more are offered for 8 s.
Exit 1: effects failed in most seconds from 20 to 30 s after the peak, and in none before it. --control: no peak.
"""

from rig import CONTROL, Drill, run


def main():
    peaks = [] if CONTROL else [{"at_s": 6, "for_s": 8, "effects_per_second": 20000}]
    fleet = {"effects_per_second": 1000, "connections": 6000, "json_fraction": 0.25, "proxy_services": [2]}
    with Drill(2, 1, duration_s=50, peaks=peaks, **fleet) as drill:
        drill.crowd(drill.edge_cores, 1, 50)
        report = drill.report()
    series = report["series"]
    print("confirmed by second:", *(second["confirmed"] for second in series))
    print("the generator's lateness, in ms:", *(round(second["generator_lateness_p99_ms"]) for second in series))
    for refusal in report["refusals"][:4] if report.get("refusals") else []:
        print(refusal["failed"], "failed with", refusal["why"][:90])
    failing = [second["live_max_ms"] > 1e9 for second in series]
    last = max((i for i, failed in enumerate(failing) if failed), default=None)
    saw = f"effects failed in {sum(failing[34:44])} of the ten seconds from 20 s after the peak, and last in second {last}"
    return (2 if any(failing[:5]) else int(sum(failing[34:44]) > 5)), saw


run(main)
