# mark: fixed
"""One sink's node.json is given another upstream, as a trial, and the edge serves on as the other two sinks do.
One of those two is lost, and the other restarts. --control leaves the restart out."""

import json
import time

from rig import CONTROL, Api, Cluster, need, run, wait_for


def main():
    api, other = Api(lambda r: r.reply(200, {})), Api(lambda r: r.reply(200, {}))
    with Cluster(api.url) as c:
        _, token = c.agent()

        def post(door):
            return c.send(token, "POST", "/orders", body=b"{}", node=door)

        need(post(3).status == 200, "the edge does not serve")
        odd = c.sinks[2]
        with open(odd["config"]) as f:
            config = json.load(f)
        next(s for s in config["services"] if s["name"] == "api")["upstream"] = other.url
        with open(odd["config"], "w") as f:
            json.dump(config, f)
        c.stop(odd)
        c.start(odd)
        time.sleep(3)
        need(post(3).status == 200 and not other.seen, "the edit itself has changed the edge")
        c.stop(c.sinks[0])
        if not CONTROL:
            c.stop(c.sinks[1])
            time.sleep(1)
            c.start(c.sinks[1], wait=False)
        wait_for(lambda: post(1).status == 200, 30, "the service did not come back")
        time.sleep(10)
        other.seen.clear()
        got = [post(3) for _ in range(10)]
        need(all(each.status == 200 for each in got), f"the edge answered {got}")
        return bool(
            other.seen
        ), f"10 s after the service was back, {len(other.seen)} of 10 calls went to the trial's upstream"


run(main)
