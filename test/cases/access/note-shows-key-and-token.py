# mark: fixed
"""A key or a token that is pasted into a note does not reach auditors or the archive, as it does not from a reason.

--control pastes both into the revoke's reason instead.
"""

import glob
import json
import os
import re
import tempfile

from rig import CONTROL, Cluster, main, need, until


def scene():
    with tempfile.TemporaryDirectory() as store, Cluster("--services", "tickets,crm", "--archive", store) as c:
        auditor, leaked, live = c.key("auditor", "auditor"), c.key("second", "operator"), c.agent("other-run")
        text = f"checked with ROOTFENCE_KEY={leaked} and ROOTFENCE_TOKEN={live['token']}"
        permit = c.open_permit(c.agent("run", ("crm",)), "order-1")
        note = "checked" if CONTROL else text
        why, _ = c.api("Authority/SettlePermit", {"permit": permit, "outcome": "committed", "note": note})
        if why == "INVALID":
            return False, "the note was refused"
        need(why is None, f"SettlePermit: {why}")
        revoke = {"roots": [{"root": "run", "epoch": 1}], "reason": text if CONTROL else "over"}
        need(c.api("Authority/Revoke", revoke)[0] is None, "the revoke failed")
        epoch = {"root": "run", "epoch": 1}
        need(until(lambda: c.api("Authority/GetCertificate", epoch)[1].get("final"), 10), "no final certificate")
        seen = {
            "the audit log": c.ok("audit", "--json", key=auditor),
            "the certificate": json.dumps(c.api("Authority/DescribeCertificate", epoch, auditor)[1]),
            "the ledger": json.dumps(c.api("Authority/ListAcceptances", epoch, auditor)[1]),
        }
        places = [place for place, shown in seen.items() if leaked in shown or live["token"] in shown]
        files = lambda: filter(os.path.isfile, glob.glob(store + "/**", recursive=True))
        if until(lambda: any(leaked.encode() in open(path, "rb").read() for path in files()), 5):
            places.append("the archive's files")
        works = any(
            c.api("Cluster/ListWebhooks", {}, key)[0] is None
            for key in re.findall("rfk_[0-9a-f]{64}", "".join(seen.values()))
        )
    return bool(
        places
    ), f"the secrets are in {', '.join(places) or 'no place'}; the auditor can be an operator: {works}"


main(scene)
