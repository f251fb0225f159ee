# mark: fixed
"""With the trust of docs/identities.md, a workload resumes its root, which the operator has suspended.

--control gives the workload only the role issuer.
"""

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need, until


def scene():
    with Cluster() as c:
        issuer, roles = Issuer(), "issuer" if CONTROL else "issuer,revoker:self"
        issuer.trust(
            c, "k8s", "--subject", "system:serviceaccount:agents:*", "--role", roles, "--label", "workload=sub"
        )
        token = accepted(c, issuer.token("system:serviceaccount:agents:refunds"))
        worker = c.agent("run", key=token)
        c.ok("suspend", "run", "--reason", "looking at its refunds")
        need(not c.acts(worker), "the suspension does not hold")
        ran = c.cli("resume", "run", "--suspended-by", "operator", key=token)
        print(ran.out + ran.err)
        need(ran.code in (0, 1), "the command was not understood")
        acts = until(lambda: c.acts(worker), 3)
    return acts, f"the workload's resume of the operator's suspension exited {ran.code}, and its agent commits: {acts}"


main(scene)
