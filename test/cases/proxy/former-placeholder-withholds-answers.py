# mark: fixed
"""No fault. Under 0.6.0 the credential file first has the placeholder "Bearer test", and then a long secret. The cluster is
upgraded, and an agent makes an order whose answer has the word "test". --control begins with a long secret."""

import os
import time

from rig import CONTROL, SECRET, Api, Cluster, need, run


def main():
    api = Api(lambda r: r.reply(201, {"id": 7, "mode": "test"}))
    c = Cluster(api.url, credential=f"Authorization: Bearer {'a-long-first-secret' if CONTROL else 'test'}\n")
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]

    def orders(key):
        return [c.send(token, "POST", "/orders", f"{key}{n}", b"{}", node=n) for n in range(len(c.doors))]

    with c:
        _, token = c.agent()
        orders("trial")
        c.save("credential", f"Authorization: Bearer {SECRET}\n")
        time.sleep(1.5)
        need(all(a.status == 201 for a in orders("before")), "the old release withholds the answers too")
        c.upgrade_from_below_version_7(new)
        after = orders("after")
        c.must("service", "end-secrets", "api")
        time.sleep(6)
        ended = orders("ended")
        need(all(a.status in (201, 424) for a in after + ended), f"the orders got {after} and {ended}")
        return any(a.status == 424 for a in after + ended), f"after the upgrade: {after}; after end-secrets: {ended}"


run(main)
