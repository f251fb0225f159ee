# mark: fixed
"""A service in use is suspended, given an edge of its own, and resumed, as `edge add` advises. --control is the same."""

from rig import Api, Cluster, need, run


def main():
    with Cluster(Api(lambda r: r.reply(200, {"id": 1})).url) as c:
        root, token = c.agent()
        need(c.send(token, "POST", "/orders", "k1", b"{}", node=3).status == 200, "the first call failed")
        c.must("suspend", "--service", "api", "--reason", "a new edge")
        added = c.cli("edge", "add", "new-edge", "--service", "api")
        c.must("resume", "--service", "api")
        ended = c.revoke(root)
        return added.returncode != 0 or not ended, f"edge add exited {added.returncode}: {added.stderr}"


run(main)
