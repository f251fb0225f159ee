# mark: fixed
"""An archive's loss was once accepted. Later a pack is away for a moment, as during a move. An incident that needs it must be
UNAVAILABLE, and `audit` must fail. With --control no loss was ever accepted."""

import sys
from concurrent.futures import ThreadPoolExecutor

from rig import *


def main(folder):
    archive, services = folder + "/a", [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive, "afterMs": 500})
    if not CONTROL and "--backup" not in sys.argv:
        os.rename(archive, archive + "-lost")
        c.must_cli("archive", "set", archive, "--accept-loss", "--dir", c.dir)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda n: c.root(f"run-{n}", ["payments"], labels={"team": "a"}), range(600)))
    c.ask("Revoke", labels={"team": "a"}, reason="leak", requestId="one")
    incident = c.ask("ListIncidents")["incidents"][0]["id"]
    wait_for(lambda: check_archive(archive, c.trust)[1].get("auditBlocks"), 40, "no block of the audit log has left")
    wait_for(lambda: check_archive(archive, c.trust)[1].get("certificates") == 600, 40, "the roots have not left")
    if not CONTROL and "--backup" in sys.argv:
        c.must_cli("archive", "set", archive, "--accept-loss", "--dir", c.dir)

    packs = archive + "/generation-1/authority.0/packs"
    os.rename(packs, folder + "/away")
    answer = c.attempt("GetIncident", None, 2, id=incident)[0]
    code, out, _ = c.cli("audit", "--action", "revoke", "--json")
    revokes = sum(json.loads(line)["action"] == "revoke" for line in out.splitlines())
    shutil.copytree(folder + "/away", packs, dirs_exist_ok=True)
    later = len(c.ask("GetIncident", id=incident)["revocations"])
    return answer == "NOT_FOUND" or code == 0 and revokes < 600, (
        f"the incident is {answer}, and audit exits {code} with {revokes} of 600 revokes; a moment later it has {later} roots"
    )


run(main)
