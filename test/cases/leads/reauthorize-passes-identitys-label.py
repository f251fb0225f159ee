# mark: fixed
"""A trust labels each root with its creator's Pod. Pod b starts the next epoch of a finished run of Pod a, which has
the same ServiceAccount. The operator revokes and blocks pod=b. --control has b create its roots instead.
"""

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need

ACCOUNT = "system:serviceaccount:agents:launcher"


def scene():
    with Cluster() as c:
        issuer = Issuer()
        issuer.trust(c, "k8s", "--subject", ACCOUNT, "--role", "issuer", "--label", "pod=/kubernetes.io/pod/name")
        a, b = (accepted(c, issuer.token(ACCOUNT, **{"kubernetes.io": {"pod": {"name": n}}})) for n in "ab")
        for root in ("nightly", "weekly"):
            why, grant = c.api("Authority/CreateRoot", {"root": root, "services": ["tickets"]}, a)
            need(why is None, f"CreateRoot: {why}")
            c.ok("root", "finish", "--token", grant["token"])

        def begin(root):
            if CONTROL:
                why, grant = c.api("Authority/CreateRoot", {"root": root + "-2", "services": ["tickets"]}, b)
            else:
                why, grant = c.api("Authority/Reauthorize", {"root": root, "afterEpoch": 1}, b)
            return None if why else c.spawn(grant, ["tickets"], "worker")[0]

        own, before = c.agent("own", key=b), begin("nightly")
        c.ok("revoke", "--label", "pod=b", "--block", "--reason", "it misbehaves", "--yes")
        need(not c.acts(own), "the root that b created still acts")
        after = begin("weekly")
        spared, passed = (bool(worker) and c.acts(worker) for worker in (before, after))
    return spared or passed, (
        f"`revoke --label pod=b --block` exited 0; the epoch that b began before it commits: {spared}; "
        f"b begins another under the block, and commits: {passed}"
    )


main(scene)
