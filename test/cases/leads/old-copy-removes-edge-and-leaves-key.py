# mark: fixed
"""The cluster's directory is copied, and an edge is then removed and added again, which gives it a new key.
`edge remove` is run in the old copy. --control runs it in the current directory.
"""

import os
import re
import shutil
import time

from deployed import CONTROL, Cluster, run, wait_for


def main():
    with Cluster([{"name": "crm", "external": True}], edges=2) as c:
        old = shutil.copytree(c.out, os.path.join(c.dir, "old"), ignore=shutil.ignore_patterns("data"))
        c.stop("edge-1")
        c.must_run("edge", "remove", "edge-1")
        c.must_run("edge", "add", "edge-1", "--host", "127.0.0.2", "--port", str(c.description["firstPort"] + 50))
        with open(os.path.join(c.out, "edges", "edge-1", "keys.json")) as f:
            key = re.search("rfk_[0-9a-f]{64}", f.read())[0]

        def works():
            headers = {"Content-Type": "application/json", "Authorization": "Bearer " + key, "Rootfence-Service": "crm"}
            return c.fetch(c.node[c.sinks[0]]["url"], "/rootfence.v1.Sink/ListPermits", "{}", headers)[0] == 200

        wait_for(works, 10, "the edge's new key does not work")
        c.file = c.file if CONTROL else os.path.join(old, "cluster.json")
        code, said = c.run("edge", "remove", "edge-1")
        time.sleep(2)
        return code == 0 and works(), f"the command exited {code} with {said.strip()[:160]!r}; the key works: {works()}"


run(main)
