# mark: fixed
"""An edge has a certificate of its own for the balancer's name, from a CA that the operator's machine trusts, and no
publicUrl. The operator rotates the CA by the manual, and restarts everything after `add`.
--control also puts the edge's own address in the certificate. The balancer's name is never looked up."""

import json
import subprocess

from deployed import CONTROL, Cluster, run, wait_for


def main():
    with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}], edges=1) as c:
        names = "DNS:fence.example.com,DNS:*.fence.example.com" + (",IP:127.0.0.1" if CONTROL else "")
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365"
        for more in (
            "-subj /CN=public -keyout public.key -out public.pem",
            "-subj /CN=site -keyout site.key -out site.pem -CA public.pem -CAkey public.key "
            f"-addext basicConstraints=CA:FALSE -addext subjectAltName={names}",
        ):
            subprocess.run(f"{make} {more}".split(), cwd=c.dir, check=True, capture_output=True)
        with open(c.node["edge-0"]["config"]) as f:
            settings = {**json.load(f), "tls": {"certificateFile": c.dir + "/site.pem", "keyFile": c.dir + "/site.key"}}
        c.save("c/edges/edge-0/edge.json", json.dumps(settings))
        c.env["SSL_CERT_FILE"] = c.dir + "/public.pem"

        c.must_run("rotate", "tls", "add")
        c.restart(*c.names)
        c.stop("edge-0")
        c.start("edge-0")
        wait_for(lambda: c.log("edge-0").count("msg=serving") == 2, 20, "the edge did not start")
        c.healthy()
        code, said = c.run("rotate", "tls", "use")
        return code != 0, f"with every node and edge restarted, `rotate tls use` exited {code}: {said.strip()[:400]}"


run(main)
