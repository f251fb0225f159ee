"""An API answers a keyed POST with 303. The client follows it with its headers, as every HTTP client does."""

import rig


def api(h):
    h.body()
    if h.command == "POST":
        orders.append(h.path)
        return 303, {"Location": "/orders/1" if h.path == "/orders" else "/orders/2?name=O'Brien"}, b""
    return 200, {}, b"the order"


def case():
    with rig.Cluster("--protect", "orders=" + rig.serve(api)) as c:
        token, wrong = c.carrier("run-1", "orders"), []
        first = c.proxies[0]
        # A load balancer takes the nodes in turn. fetch() writes an apostrophe in a query as %27.
        for name, path, node, respell in (
            ("at another node", "/orders", first if rig.CONTROL else c.proxies[1], False),
            ("with the query as fetch() spells it", "/named-orders", first, not rig.CONTROL),
        ):
            headers = {"Rootfence-Token": token, "Idempotency-Key": path}
            status, got, _ = rig.send(first, "POST", path, b"{}", headers)
            rig.need(status == 303, f"the POST got {status}")
            target = got["Location"].replace("'", "%27") if respell else got["Location"]
            status, got, _ = rig.send(node, "GET", target, None, headers)
            if status != 200:
                wrong.append(f"{name}: {status} {got.get('Rootfence-Reason')}")
        rig.need(len(orders) == 2, f"the API got {orders}")
        return bool(wrong), "the order was made, and following its 303 gave " + ("; ".join(wrong) or "200 both times")


orders = []
rig.main(case)
