# mark: fixed
"""client.ProtectedHTTP refuses the URL that the manual gives for a proxy at the edge of `rootfence dev`.

With --control it is given a node's proxy port.
"""

import subprocess

import rig


def case():
    with rig.Cluster("--protect", "crm=" + rig.Upstream().url) as cluster:
        host, url = "crm.localhost", cluster.edges[0]["url"]
        if rig.CONTROL:
            host, url = "localhost", cluster.of("crm")[0]["proxyUrl"]
        argv = [cluster.build("protectedcall.go"), cluster.carrier("run", ["crm"])["token"], host, url.rsplit(":")[-1]]
        answer = subprocess.run(argv, stdout=subprocess.PIPE, check=True, text=True, timeout=60).stdout.strip()
        if answer != "200" and not answer.startswith("INVALID"):
            raise rig.CannotTell(answer)
        return answer != "200", f"the call to {host} got {answer}"


rig.main(case)
