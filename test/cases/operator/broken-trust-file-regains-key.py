"""A leaked signing key is retired and removed from trust.json, and the edit leaves a stray comma. Then a service is
added. The command must refuse, or keep the key out. With --control the edit leaves no comma."""

from site_lab import *


def scene(control):
    with Site([{"name": "payments", "handler": "payments", "partitions": 1}]) as s:
        trust, signed = s.out + "/trust.json", s.dir + "/signed-with-leaked-key.json"
        s.carrier("run", ["payments"])
        s.must("revoke", "run", "--reason", "done", "--yes")
        with open(signed, "w") as f:
            f.write(s.must("certificate", "run", "--json"))
        for step in ("add", "use", "retire"):
            s.rotate("signing", step)
        with open(trust) as f:
            keys = json.load(f)
        keys["keys"] = [key for key in keys["keys"] if key["id"] != "authority-1"]
        with open(trust, "w") as f:
            json.dump(keys, f)
        if s.cli("verify", signed, "--trust", trust)[0] != 1:
            raise Broken("the key was not removed")

        with open(trust, "a") as f:
            f.write("" if control else ",")
        text = s.cli("service", "add", "crm", "--external")[1]
        code = s.cli("verify", signed, "--trust", trust)[0]
        return code == 0 and "authority-1" not in text, f"what the leaked key has signed: verify exits {code}"


main(scene)
