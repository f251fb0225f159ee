# mark: fixed
"""A service's signing key has leaked. The operator first takes it out of trust.json, and then rotates. The file that they are
told to give to verifiers must not have that key again, unless a step is refused. With --control they take it out after `use`."""

from rig import *


def main(folder):
    c = Planned(folder + "/c", [{"name": "payments", "handler": "payments", "partitions": 1}], shards=1)
    c.pay(c.spawn(c.root("run", ["payments"]), ["payments"]), "one")
    c.revoke("run")
    signed = folder + "/run.dsse.json"
    with open(signed, "w") as f:
        f.write(c.ask("GetCertificate", root="run", epoch=1)["envelope"])

    for step in "add", "use", "retire":
        if step == ("retire" if CONTROL else "add"):
            with open(c.trust) as f:
                trust = json.load(f)
            trust["keys"].remove(min((k for k in trust["keys"] if k["signer"] == "payments"), key=lambda k: k["id"]))
            with open(c.trust, "w") as f:
                json.dump(trust, f)
            if cli("verify", signed, "--trust", c.trust)[0] != 1:
                raise Broken("the edit has not removed the key")
        for _ in range(30):
            code, _, err = c.cli("rotate", "signing", step)
            if code and "trust.json" in err:
                return False, f"the step {step} is refused: {err.strip()}"
            if not code:
                break
            time.sleep(0.5)
        else:
            raise Broken(err)
        c.roll()
    code = cli("verify", signed, "--trust", c.trust)[0]
    return code != 1, f"after the rotation, verify exits {code} for a leaf that the removed key has signed"


run(main)
