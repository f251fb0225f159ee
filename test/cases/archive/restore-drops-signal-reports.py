"""A provider's signal revokes a root, and another is refused. The cluster is lost and restored. The audit log must
keep the reports on both. With --control the cluster is not lost."""

import urllib.request

from rig import *

REPORTS = {"signal-revoked", "signal-missed"}


def post(url, body, **headers):
    try:
        return urllib.request.urlopen(urllib.request.Request(url, body, headers)).read()
    except urllib.error.HTTPError as e:
        return e.read()


def main(folder):
    archive = folder + "/a"
    subprocess.run(["go", "build", "-o", folder + "/provider", "./examples/provider"], check=True)
    launch([folder + "/provider"], folder + "/url")
    idp = wait_for(lambda: open(folder + "/url").read().strip(), 20, "the provider did not start")
    c = Cluster(folder + "/c", "--services", "payments", "--partitions", 1, "--archive", archive)
    c.must_cli(*f"provider set corp --issuer {idp} --audience f --keys-url {idp}/keys --email-label owner".split())
    c.root("run", ["payments"], labels={"owner": "ada@example.com"})

    def send(subject):
        events = {"https://schemas.openid.net/secevent/risc/event-type/account-disabled": {}}
        claims = json.dumps({"aud": "f", "sub_id": subject, "events": events})
        token = post(idp + "/sign?typ=secevent%2Bjwt", claims.encode())
        post(c.nodes[0]["url"] + "/providers/corp/events", token)

    def reports():
        actions = {json.loads(line)["action"] for line in c.must_cli("audit", "--json").splitlines()}
        return actions & REPORTS

    def recorded():
        send({"format": "email", "email": "ada@example.com"})
        send({"format": "opaque", "id": "bob"})
        return reports() == REPORTS

    wait_for(recorded, 60, "the signals were not recorded")
    await_archived(archive, c.trust)
    if not CONTROL:
        c = Cluster(folder + "/new", "--restore-from", archive, "--trust", c.lose())
    lost = sorted(REPORTS - reports())
    return lost, f"the audit log has lost {lost}"


run(main)
