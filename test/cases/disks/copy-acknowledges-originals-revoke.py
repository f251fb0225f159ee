# mark: fixed
"""A backup of a cluster's files is tested beside the original, on ports of its own from `node set-address --offline`. The
operator then takes the next step of that command's help, with the copy's cluster file. Later a root is revoked with the
original's cluster file. If that is acknowledged, the original's sinks must refuse the root.

--control leaves that next step out."""

from contextlib import closing

from copies import *

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    time.sleep(3)
    leader = c.group("authority.0")["members"][0]
    with closing(copy_of(c)) as other:
        if not CONTROL:
            print("set-address for the copy exits", other.run(*other.moves[c.names.index(leader)], timeout=20)[0])
        time.sleep(3)
        listed = next(
            n["url"] for n in c.must("authority", "Cluster/GetMap", {})["map"]["nodes"] if n["name"] == leader
        )
        harm = ["the original's map names the copy's node"] * (listed != c.node[leader]["url"])
        code, _ = c.run("revoke", "run", "--reason", "real", "--yes", "--wait", "10s", "--out", c.dir + "/out")
        reason = c.commit(token, "late", 10)[0]
        if code == 0 and not reason:
            harm.append(
                "a revoke with the original's cluster file was acknowledged and certified, and the original then committed"
            )
        finish(harm, f"the revoke exits {code}, and an effect at the original gets {reason}")
