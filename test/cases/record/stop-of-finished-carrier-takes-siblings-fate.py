# mark: fixed
"""The stop of a finished carrier waits for an unrelated sibling's permit, and is forced when that is abandoned.

The two share a seal, and the stop is answered with that seal. With --control, the root is too empty for a seal.
"""

import concurrent.futures
import time

import rig

OTHERS = 0 if rig.CONTROL else 9996


def main(folder):
    cluster = rig.Cluster(f"{folder}/fence", "--services", "billing")
    root = cluster.root("run", ["billing"])
    named, sibling = cluster.spawn(root, ["billing"], "named"), cluster.spawn(root, ["billing"], "sibling")
    permit = cluster.admit("billing", sibling, "job-1")[1]["permit"]
    for first in range(0, OTHERS, 1000):
        names = range(first, min(first + 1000, OTHERS))
        specs = [{"name": f"job-{n}", "kind": "job", "services": ["billing"]} for n in names]
        cluster.ask("Spawn", token=root["token"], carriers=specs)
    for carrier in named, sibling:
        cluster.ask("FinishCarrier", token=carrier["token"])
    time.sleep(1)

    def stop(wait_ms):
        reason, reply = cluster.attempt("RevokeCarrier", carrier=named["id"], reason="it leaked", waitMs=wait_ms)
        print(reason, reply if reason else [r["root"] for r in reply["revocations"]])
        return reason or "success"

    answers = [stop(3000)]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        waiting = pool.submit(stop, 6000)
        time.sleep(1)
        cluster.ask("AbandonPermits", permits=[permit], note="its worker is gone")
        answers.append(waiting.result())
    time.sleep(1)
    answers.append(stop(3000))
    shows = {"PENDING", "FORCED"} & set(answers)
    return shows, f"three stops of a carrier that never had a permit or a child gave {', '.join(answers)}"


rig.run(main)
