# mark: fixed
"""A parent and its child are rebound to one root, and the parent is stopped. --control rebinds neither."""

from rig import CONTROL, Api, Cluster, run


def main():
    with Cluster(Api(lambda r: r.reply(200)).url) as c:
        token = c.must("root", "create", "old", "--service", "api")
        c.must("root", "create", "new", "--service", "api")
        for name in ("parent", "child"):
            token = c.must("spawn", name, "--service", "api", "--token", token)
        if not CONTROL:
            c.must("rebind", "old/1/1", "old/1/2", "--to-root", "new", "--to-epoch", "1")
        stop = c.cli("revoke", "--carrier", "old/1/1", "--reason", "it loops", "--yes").said
        assert "acknowledged" in stop, stop
        call = c.cli("permit", "admit", "api", "k", "--holder", "h", "--token", token)
        assert call.returncode == 0 or "REVOKED" in call.said, call.said
        return call.returncode == 0, f"the child {'got a permit' if call.returncode == 0 else 'was refused'}"


run(main)
