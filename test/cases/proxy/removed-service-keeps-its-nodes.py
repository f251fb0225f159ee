# mark: open
"""An isolated service is removed, and then its nodes. --control leaves them running."""

from rig import CONTROL, Api, Cluster, run, wait_for


def main():
    with Cluster(Api(lambda r: r.reply(200)).url, "--isolate") as c:
        c.must("service", "remove", "api")
        said = ""
        for node in [] if CONTROL else c.sinks:
            said = "; node remove said: " + c.cli("node", "remove", node["name"]).said.strip()
            c.stop(node)
        healthy = wait_for(lambda: c.cli("status").returncode == 0, 60 if CONTROL else 1)
        return not healthy, f"the cluster is {'healthy' if healthy else 'not healthy'}{said}"


run(main)
