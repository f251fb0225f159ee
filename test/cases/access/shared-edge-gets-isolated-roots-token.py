# mark: fixed
"""A shared edge must not get the token of a root that reaches a service with `"isolated": true` from Reauthorize.
That service's own edge still does, and the shared edge gets other roots' tokens. --control asks no shared edge."""

import fence
from laid import Laid
from rig import CONTROL, main, need, until


def scene():
    with Laid() as c:

        def reauthorize(root, edge):
            answers = []

            def is_answered():
                answers.append(c.api("Authority/Reauthorize", {"root": root, "afterEpoch": 1}, node=c.edges[edge])[0])
                return answers[-1] not in fence.RETRYABLE

            need(until(is_answered, 30), f"Reauthorize got {answers[-1]}")
            return answers[-1]

        for root, service in (("secret-run", "vault"), ("plain-run", "tickets")):
            c.root(root, [service])
            need(c.revoke(root).reason is None, "the revoke failed")
        shared = "nothing" if CONTROL else reauthorize("secret-run", "edge-0")
        need(reauthorize("secret-run", "vault-edge-0") is None, "the service's own edge was refused")
        need(reauthorize("plain-run", "edge-0") is None, "another root was refused")
    return shared is None, f"the shared edge got {shared or 'the token'}"


main(scene)
