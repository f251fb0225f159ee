# mark: by-hand
"""The drill reports a breach of promise 5 when only its own generator was late.

The generator alone is stopped for 92 s, as a full machine delays its retries. No node is touched.
Exit 1: the drill names a breach of promise 5 for an effect that the product committed under the successor.
Exit 0: it does not (a violation with the number 0, "the run proves too little", is right). --control: no stop.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

WORKLOAD = {
    "name": "late-generator",
    "seed": 1,
    "roots": 200,
    "carriers_per_root": 40,
    "start_carriers": [40, 40],
    "services": 1,
    "sinks_per_service": 3,
    "external_services": [0],
    "slow_services": [0],
    "slow_effect_ms": [900, 1000],
    "clients": 20,
    "duration_s": 8,
    "effects_per_second": 20,
    "payload_bytes": [32, 64],
    "rebind_fraction": 0.8,
    "rebind_window_ms": 1000,
    "storms": [{"at_s": 2, "roots": 100, "over_s": 5, "pick": "random"}],
}


def main():
    folder = tempfile.mkdtemp(prefix="late-generator-")
    file, report, log = (os.path.join(folder, n) for n in ("workload.json", "report.json", "log"))
    with open(file, "w") as f:
        json.dump(WORKLOAD, f)
    argv = [os.environ["ROOTFENCE"], "drill", file, "--report", report, "--dir", os.path.join(folder, "c")]
    with open(log, "w") as out:
        drill = subprocess.Popen(argv, stdout=out, stderr=out, start_new_session=True)
    try:
        end = time.monotonic() + 60
        while "timed traffic begins" not in open(log).read():
            if drill.poll() is not None or time.monotonic() > end:
                print("the drill did not start:", open(log).read()[-300:])
                return 2
            time.sleep(0.05)
        if "--control" not in sys.argv:
            time.sleep(5.5)
            drill.send_signal(signal.SIGSTOP)
            time.sleep(92)
            drill.send_signal(signal.SIGCONT)
        drill.wait(150)
        violations = json.load(open(report))["violations"] or []
        for v in violations:
            if v["promise"] == 5 and "real at the upstream" in v["examples"][0]:
                print(f"promise 5 is reported as broken {v['count']} times, with no REVOKED: {v['examples'][0]}")
                return 1
        print("no breach of promise 5 is reported; the violations are", [(v["promise"], v["what"]) for v in violations])
        return 0
    except (OSError, ValueError, subprocess.TimeoutExpired) as e:
        print("no report:", e)
        return 2
    finally:
        if drill.poll() is None:
            drill.send_signal(signal.SIGCONT)
            drill.terminate()
            try:
                drill.wait(20)
            except subprocess.TimeoutExpired:
                drill.kill()
        shutil.rmtree(folder, ignore_errors=True)


sys.exit(main())
