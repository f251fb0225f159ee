# mark: fixed
"""An operator's key, which cannot read the nodes' files, names another server as the resolver, and an answer is lost.
--control names a resolver at the API."""

from rig import CONTROL, SECRET, Api, Cluster, run


def handle(r):
    r.close_connection = r.path != "/resolve"
    if not r.close_connection:
        r.reply(200, {"outcome": "failed"})


def main():
    api, other = Api(handle), Api(handle)
    with Cluster(api.url) as c:
        url = api.url if CONTROL else other.url.replace("127.0.0.1", "localhost")
        if c.cli("service", "set", "api", "--resolver", url + "/resolve").returncode != 0:
            return False, "the setting was refused"
        root, token = c.agent()
        c.send(token, "POST", "/orders", "k1", b"{}")
        c.revoke(root, "10s")
        taken = any(SECRET in str(seen[2]) for seen in other.seen)
        return taken, f"the other server got {'the' if taken else 'no'} credential"


run(main)
