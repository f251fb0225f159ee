# mark: fixed
"""A handler makes its order, and the framework then answers 406. That answer is lost, and the resolver reports it as
the one in examples/http does: `refused`, with its status. --control lets the answer arrive."""

from rig import CONTROL, Api, Cluster, need, run

found, orders = {}, []


def handle(r):
    if r.path == "/resolve":
        return r.reply(200, found.setdefault(r.headers["Rootfence-Resolve"], {"outcome": "failed"}))
    orders.append(r.body)
    found[r.headers["Rootfence-Attempt"]] = {"outcome": "refused", "status": 406, "finished": True}
    r.close_connection = not CONTROL
    if CONTROL:
        r.reply(406)


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        root, token = c.agent()
        got = c.send(token, "POST", "/orders", "k1", b"{}", {"Accept": "text/csv"})
        need(len(orders) == 1 and c.revoke(root, "20s"), f"the write got {got}, or the revoke is pending")
        verdict = c.verdict(root)
        return "verdict quiescent" in verdict and "1 effect" not in verdict, f"the API made 1 order; {verdict}"


run(main)
