"""In a rolling upgrade, a 0.3.0 leader cannot follow a job that an upgraded proxy passed, so the revoke waits for the upgrade's end.

It needs $ROOTFENCE_OLD of cluster version 3. --control sends the requests to a proxy that is not yet upgraded."""

from rig import *


def main():
    def handle(r):
        if r.command == "POST":
            return r.reply(202, b"{}", {"Location": "/jobs/7?api-version=1"})
        r.reply(200, {"status": "done"}) if r.path == "/jobs/7?api-version=1" else r.reply(404)

    api, new = Api(handle), os.environ["ROOTFENCE"]
    os.environ["ROOTFENCE"] = os.environ["ROOTFENCE_OLD"]
    with Cluster(api.url) as c:
        c.must("service", "set", "api", "--job-url", "Location", "--job-field", "status", "--job-committed", "done")
        node = c.sinks[1]  # The first sink leads.
        c.stop(node)
        node["argv"][0] = new
        c.start(node)
        root, token = c.agent()
        got = c.send(token, "POST", "/imports", "k", b"{}", node=2 if CONTROL else 1)
        need(got.status == 202, f"the request got {got}")
        acknowledged = c.revoke(root, "15s")
        polls = sum(path == "/jobs/7?api-version=1" for _, path, _, _ in api.seen)
        return (
            not acknowledged,
            f"the job is done, and its status was asked for {polls} times; acknowledged in 15 s: {acknowledged}",
        )


run(main)
