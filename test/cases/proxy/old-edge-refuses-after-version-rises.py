# mark: fixed
"""No fault. The credential file has an unmarked header. The nodes are upgraded from 0.6.0, and the edge is not yet.
--control begins that line with "public"."""

import os
import time

from rig import CONTROL, SECRET, Api, Cluster, need, run, wait_for


def main():
    file = f"Authorization: Bearer {SECRET}\n{'public ' if CONTROL else ''}X-Database: halvard-production\n"
    c = Cluster(Api(lambda r: r.reply(200, {})).url, credential=file)
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]

    def reads():
        return [c.send(token, "GET", "/orders", node=door) for door in range(len(c.doors))]

    with c:
        _, token = c.agent()
        need(all(a.status == 200 for a in reads()), "the old release does not serve")
        for node in c.nodes:
            c.stop(node)
            node["argv"][0] = new
            c.start(node)
        c.program = new
        wait_for(lambda: "version is 7" in c.cli("status").said, 15)
        for _ in range(15):
            got = reads()
            time.sleep(1)
        return any(a.status != 200 for a in got), f"the nodes and the edge answer {got}"


run(main)
