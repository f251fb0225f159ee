# mark: fixed
"""An edge serves callers with a certificate from a CA that the operator's machine trusts. It misses the restart after
`rotate tls add`, and the operator takes the next step. --control leaves the edge its certificate from the cluster."""

import json

from deployed import CONTROL, Cluster, need, run, wait_for


def main():
    with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}], edges=1) as c:
        token = c.carrier("run", "tickets")
        if not CONTROL:
            c.must_run("init", c.dir + "/description.json", "--out", c.dir + "/public")  # It plays the public CA.
            with open(c.dir + "/public/edges/edge-0/keys.json") as f:
                pair = c.save("pair.pem", "".join(json.load(f)["identity"].values()))
            with open(c.node["edge-0"]["config"]) as f:
                settings = {**json.load(f), "tls": {"certificateFile": pair, "keyFile": pair}}
            c.save("c/edges/edge-0/edge.json", json.dumps(settings))
            c.env["SSL_CERT_FILE"] = c.dir + "/public/ca.pem"
            with open(c.env["SSL_CERT_FILE"]) as f:
                c.other_authorities = f.read()
            c.restart("edge-0")
        need(c.commit("tickets", token, "before", at=["edge-0"])[0] is None, "the edge does not serve")
        status = c.run("edge", "status")[0]

        c.must_run("rotate", "tls", "add")
        c.restart(*c.names)
        use = c.run("rotate", "tls", "use")[0]
        c.restart(*c.names)
        c.healthy()
        serves = wait_for(lambda: c.commit("tickets", token, "after", at=["edge-0"], seconds=0)[0] is None, 15)
        return status != 0 or not serves, (
            f"`edge status` exited {status} for an edge that served; `rotate tls use` exited {use}; "
            f"the edge {'still serves' if serves else 'serves no call any more'}"
        )


run(main)
