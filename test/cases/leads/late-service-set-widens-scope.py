# mark: fixed
"""One Go client with two edges widens a service's scope, and then narrows it again. Both calls succeed. The link to its
edge has a delay of 4 s meanwhile. With --control it has none.
"""

import time

import edgerig as rig
from slowlink import SlowLink


def case():
    api = rig.Upstream()
    with rig.Cluster("--edges", "2", "--protect", "crm=" + api.url) as cluster:
        links = {edge["name"]: SlowLink(edge["url"]) for edge in cluster.edges}
        operator = rig.Operator(cluster, [link.url for link in links.values()])
        token, proxy = cluster.carrier("run", ["crm"])["token"], cluster.of("crm")[0]["proxyUrl"]
        narrow = {"service": "crm", "replace": True, "settings": {"allow": ["GET /*"]}}
        operator.must("SetService", narrow)

        def delete(key):
            headers = {"Rootfence-Token": token, "Idempotency-Key": key}
            return rig.request(proxy, "DELETE", "/contacts/1", None, headers)[0]

        link = links[operator.must("GetMap", {})["edge"]]
        link.delay = 0 if rig.CONTROL else 4
        operator.must("SetService", {"service": "crm", "settings": {"allow": ["DELETE /*"]}})
        unconfirmed = operator.must("SetService", narrow).get("unconfirmed")
        link.delay = 0
        if (before := delete("before")) != 403 or unconfirmed:
            raise rig.CannotTell(f"the narrow scope gave {before}, and {unconfirmed} had not confirmed it")
        time.sleep(7)
        after = delete("after")
        return bool(api.seen), (
            f"under the narrowed scope a DELETE got {before}; 7 s later one got {after}, and the API saw {len(api.seen)}"
        )


rig.main(case)
