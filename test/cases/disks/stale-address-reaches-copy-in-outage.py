# mark: fixed
"""An authority node has been moved in the ordinary way. A backup is then tested as the manual says, with every node moved
by --offline, and one of them gets the address that has become free. An operator whose cluster.json still has that address
revokes a leaked key while the original's authority is down.
That must not be acknowledged by the copy. --control gives the copy only fresh ports."""

import urllib.parse
from contextlib import closing

from copies import *

with Cluster() as c:
    name = "authority-0"
    key = c.must("authority", "Cluster/CreateKey", {"name": "leaked", "roles": ["issuer"]})["secret"]
    mine, freed = shutil.copy(c.file, c.dir + "/c/mine.json"), urllib.parse.urlparse(c.node[name]["url"]).port
    c.stop(name)
    move = ("node", "set-address", name, "--port", str(claim_ports()), "--stopped")
    until(lambda: c.run(*move)[0] == 0, "the node was not moved")
    c.reload()
    c.start(name)
    c.ready(*c.names, leaders=True) or give_up("the moved node is not ready")

    def reuse(other):
        ports = ("--port", str(freed), "--operator-port", str(claim_ports()))
        CONTROL or other.must_run("node", "set-address", name, *ports, "--offline")

    with closing(copy_of(c, reuse)) as other:
        other.is_ready or give_up("the copy did not start")
        authority = [n for n in c.names if n.startswith("authority")]
        c.stop(*authority)
        code, said = c.run("key", "revoke", "leaked", "--cluster", mine)
    c.start(*authority)
    c.ready(*c.names, leaders=True) or give_up("the original did not recover")
    used = c.run("root", "create", "late", "--service", "tickets", "--key", key)
    saw = f"`key revoke` exits {code} with {said.splitlines()[0]!r}, and the key's `root create` then exits {used[0]}"
    used[0] and print(used[1])
    finish([saw] * (code == 0 and used[0] == 0), saw)
