# mark: open
"""CreateRoot gives the same again for a live root, also to an identity whose trust sets a label.

A launcher's Pod is replaced, and the new Pod, which has the same ServiceAccount, sends the same request.
--control leaves the label out of the trust.
"""

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need

ACCOUNT = "system:serviceaccount:agents:launcher"


def scene():
    with Cluster() as c:
        issuer, old_key = Issuer(), c.key("launcher", "issuer")
        label = () if CONTROL else ("--label", "pod=/kubernetes.io/pod/name")
        issuer.trust(c, "k8s", "--subject", ACCOUNT, "--role", "issuer:launcher", *label)
        first, second = (accepted(c, issuer.token(ACCOUNT, **{"kubernetes.io": {"pod": {"name": n}}})) for n in "ab")
        answers = []
        for root, creator in (("order-1", first), ("order-2", old_key)):
            request = {"root": root, "services": ["tickets"], "labels": {"team": "billing"}}
            why, grant = c.api("Authority/CreateRoot", request, creator)
            need(why is None, f"CreateRoot: {why}")
            why, again = c.api("Authority/CreateRoot", request, second)
            answers.append("the same token" if again == grant else why)
    return set(answers) != {"the same token"}, (
        f"the same request again gets {answers[0]} for the identity's own root, "
        f"and {answers[1]} for a root of the key that it succeeds"
    )


main(scene)
