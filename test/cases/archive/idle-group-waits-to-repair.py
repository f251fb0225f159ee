# mark: sometimes
"""An idle partition restarts while another service is down, and the store has lost its first batch. The partition still has
all that was in it, and must upload that again. With --control the other service stays up."""

import glob

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(folder + "/c", "--services", "payments,crm", "--isolate", "--shards", 1, "--archive", archive)
    idle, other = ([n["name"] for n in c.nodes if n.get("service") == name] for name in ("payments", "crm"))
    if c.pay(c.spawn(c.root("run", ["payments"]), ["payments"]), "k")[0]:
        raise Broken("the payment failed")
    await_archived(archive, c.trust)
    c.stop(*idle, *([] if CONTROL else other))
    for batch in sorted(glob.glob(archive + "/*/payments.0/stream/*/*"))[:1]:
        os.remove(batch)
    if check_archive(archive, c.trust)[0] == 0:
        raise Broken("the archive lacks nothing")
    c.start(*idle)
    wait_for(lambda: all(c.is_ready(n["url"]) for n in c.nodes if n["name"] in idle), 20, "the sinks are not ready")
    mended = any(check_archive(archive, c.trust)[0] == 0 or time.sleep(1) for _ in range(25))
    return not mended, f"the archive is {'sound again' if mended else 'still damaged after 25 s'}"


run(main)
