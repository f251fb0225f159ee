# mark: fixed
"""A person with 200 groups makes a JSON call, through the nginx configuration of docs/edges.md (without its TLS)."""

import json
import re
import shutil
import uuid

from issuer import Issuer
from rig import CONTROL, Api, Cluster, fetch, need, run, wait_for

from ports import claim_ports


def main():
    nginx = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")
    need(nginx, "nginx is not installed")
    with open("docs/edges.md") as f:
        example = re.search(r"```nginx\n(.*?)```", f.read(), re.S)[1]
    with Cluster(Api(lambda r: r.reply(200)).url) as c:
        edge, port, issuer = c.info["edges"][0]["url"], claim_ports(), Issuer()
        example = re.sub(r"fence-\w:7408", edge.removeprefix("http://"), example).replace("https://", "http://")
        example = re.sub(r"(?m)^\s*(proxy_)?ssl_.*\n", "", example).replace("*:443 ssl", f"127.0.0.1:{port}")
        paths = "".join(
            f"{kind}_temp_path {c.dir}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        config = (
            f"daemon off; master_process off; pid {c.dir}/pid; events {{}} http {{ access_log off; {paths} {example} }}"
        )
        c.launch([nginx, "-e", "stderr", "-c", c.save("nginx.conf", config)])
        front = f"http://127.0.0.1:{port}"
        wait_for(lambda: fetch(front, "GET", "/readyz").status == 200, 10, "nginx does not serve")
        c.must(
            "identity",
            "trust",
            "staff",
            "--issuer",
            issuer.url,
            "--audience",
            "fence",
            "--claim",
            "groups=on-call",
            "--role",
            "revoker",
        )
        token = issuer.token("ann", groups=["on-call"] + [str(uuid.uuid4()) for _ in range(20 if CONTROL else 199)])

        def call(url, method, body):
            headers = {"Content-Type": "application/json", "Authorization": "Bearer " + token}
            return fetch(url, "POST", "/rootfence.v1." + method, json.dumps(body), headers)

        wait_for(
            lambda: all(call(n["url"], "Cluster/GetCaller", {}).status == 200 for n in c.nodes),
            10,
            "nodes refuse the token",
        )
        need(call(edge, "Cluster/GetCaller", {}).status == 200, "the edge refuses the token")
        got = call(front, "Cluster/GetCaller", {})
        return (
            got.status != 200,
            f"the edge accepts a token of {len(token)} bytes, and through nginx it gets {got.status} {got.body[:75]!r}",
        )


run(main)
