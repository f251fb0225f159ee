# mark: fixed
"""The upstream is one store. The agent's scope and the service's --allow let it delete only what is inside a folder.
It asks for /.rootfence/slash, which stands for the store itself. --control asks for / in its place."""

from rig import CONTROL, Api, Cluster, need, run

PATTERN = "DELETE /*/*"


def main():
    api = Api(lambda r: r.reply(200, {}))
    with Cluster(api.url + "/stores/main") as c:
        c.must("service", "set", "api", "--allow", PATTERN)
        _, token = c.agent(PATTERN)
        need(c.send(token, "DELETE", "/drafts/7", "k1").status == 200, "a call within the scope was refused")
        need(c.send(token, "DELETE", "/drafts", "k2").status == 403, "a whole folder may be deleted")
        got = c.send(token, "DELETE", "/" if CONTROL else "/.rootfence/slash", "k3")
        reached = [seen[1] for seen in api.seen if seen[1].rstrip("/") == "/stores/main"]
        return bool(reached), f"the request got {got}, and the API was asked to delete the store at {reached}"


run(main)
