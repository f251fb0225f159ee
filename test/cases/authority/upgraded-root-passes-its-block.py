# mark: fixed
"""Release 0.6.0 makes a root with a token in a label. After the upgrade that label is revoked and blocked, and the
root is reauthorized. --control uses a plain label."""

import os

from corerig import CONTROL, Cluster, main, need, until


def scene():
    c = Cluster()
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        labels = {"started-by": "ada" if CONTROL else c.root("parent")["token"]}
        c.root("run", labels=labels)
        c.upgrade_from_version_6(new)
        version = lambda node: c.must("Cluster/GetMap", {}, node=node)["map"]["clusterVersion"]
        need(until(lambda: all(version(n) >= 7 for n in c.urls), 40), "the version did not rise")
        c.must("Revoke", {"labels": labels, "block": True, "reason": "stolen", "requestId": "one", "waitMs": 8000})
        why, grant = c.call("Reauthorize", {"root": "run", "afterEpoch": 1})
        acts = why is None and c.commit(c.spawn(grant, "payer"))[0] is None
        lifted = c.call("Unblock", {"labels": labels})[0]
        return why is None, f"under the block, Reauthorize gives {why}, the root acts: {acts}, Unblock gives {lifted}"


main(scene)
