# mark: fixed
"""Release 0.6.0 admits a call whose holder's name has an API key in it. The holder repeats its Admit after the upgrade,
as it would if the answer was lost. --control uses a plain name."""

import os

from corerig import CONTROL, Cluster, main, need, until


def scene():
    c = Cluster()
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        holder = "worker-" + ("one" if CONTROL else c.info["operatorKey"])
        token = c.spawn(c.root("run"), "payer")["token"]
        admit = {"token": token, "key": "pay", "payloadDigest": "A" * 43 + "=", "holder": holder}
        c.must("Admit", admit, "crm")
        c.upgrade_from_version_6(new)
        version = lambda node: c.must("Cluster/GetMap", {}, node=node)["map"]["clusterVersion"]
        need(until(lambda: all(version(n) >= 7 for n in c.urls), 40), "the version did not rise")
        why = c.call("Admit", admit, "crm", seconds=8)[0]
        need(why in (None, "IN_PROGRESS"), f"Admit: {why}")
        return why is not None, f"the same holder's repeated Admit gives {why or 'its permit'}"


main(scene)
