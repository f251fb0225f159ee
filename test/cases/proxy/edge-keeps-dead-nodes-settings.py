# mark: fixed
"""One sink is down. The operator takes `sudo` out of allowParameters in every node.json, and restarts the two sinks that
run. An agent then sends `sudo` through the edge. --control has no sink down, and restarts all three."""

import json
import signal
import time

from rig import CONTROL, Api, Cluster, need, run, wait_for


def main():
    api = Api(lambda r: r.reply(200, {}))
    with Cluster(api.url, "--allow-parameters", "api=sudo") as c:
        _, token = c.agent()
        need(c.send(token, "POST", "/orders?sudo=admin", body=b"{}", node=3).status == 200, "the edge does not serve")
        time.sleep(1)
        if not CONTROL:
            c.stop(c.sinks[2], signal.SIGKILL)
        for node in c.sinks:
            with open(node["config"]) as f:
                config = json.load(f)
            del next(s for s in config["services"] if s["name"] == "api")["proxy"]["allowParameters"]
            with open(node["config"], "w") as f:
                json.dump(config, f)
            if node["pid"]:
                c.stop(node)
                c.start(node)
        wait_for(lambda: c.send(token, "GET", "/orders", node=3).status == 200, 40, "the service did not come back")
        time.sleep(30)
        api.seen.clear()
        got = [c.send(token, "POST", "/orders?sudo=admin", body=b"{}", node=door) for door in (0, 1, 3)]
        need(got[0].status == got[1].status == 403, f"the nodes answered {got}")
        return bool(api.seen), f"30 s later both nodes refuse sudo, and the edge answers {got[2]}"


run(main)
