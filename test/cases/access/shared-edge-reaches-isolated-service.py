# mark: open
"""A shared edge has no hold on an isolated service.

Its key admits and settles at a service that `nodes` has isolated. --control sets `isolated` too.
"""

import os
import re

import fence
from laid import Laid
from rig import main, need, until


def scene():
    with Laid() as c:
        with open(os.path.join(c.dir, "c", "edges", "edge-0", "keys.json")) as f:
            key = re.search("rfk_[0-9a-f]{64}", f.read())[0]
        need(until(lambda: c.api("Cluster/GetCaller", {}, key, c.of("crm")[0])[0] is None, 10), "the key is unknown")
        permit = c.open_permit(c.agent("run", ("crm",)), "order-1")
        settled = c.api("Sink/Settle", {"permit": permit, "outcome": "committed"}, key, c.of("crm")[0])[0]
        need(settled not in fence.RETRYABLE, f"the answer was {settled}")
    return settled is None, f"Settle with the shared edge's key gets {settled or 'a receipt'}"


main(scene)
