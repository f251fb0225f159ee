# mark: fixed
"""A service's key is replaced, and the old one revoked, while a guard's effect is under way. The key's file is updated 2 s
later, as a mounted secret is. The guard must still settle the effect, or its close must say that it has not.

With --control the file is updated first.
"""

import threading
import time

from rig import CONTROL, main

PYTHON = """
import time
from shared import *
from rootfence import CarrierSpec

client = Client(env["NODE"], key_file=env["KEY_FILE"])
guard, [agent] = client.guard("billing"), client.spawn(env["TOKEN"], CarrierSpec("agent", ["billing"]))

def act(_):
    report("acted")

try:
    guard.run(agent.token, "k", "", act)
except Error as error:
    report(error.reason)
time.sleep(4)
guard.run(agent.token, "next", "", lambda _: None)
main(lambda: guard.close() or "closed")
"""

JAVASCRIPT = """
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "rootfence";
import { env, main, report } from "./shared.mjs";

const client = new Client(env.NODE, { keyFile: env.KEY_FILE }), guard = client.guard("billing");
const [{ token }] = await client.spawn(env.TOKEN, [{ name: "agent", services: ["billing"] }]);
await guard.run({ token, key: "k" }, async () => void (await report("acted"))).catch((error) => report(error.reason));
await sleep(4000);
await guard.run({ token, key: "next" }, () => {});
await main(() => guard.close().then(() => "closed"));
"""


def play(rig):
    saw, wrong = [], False
    for language, driver in (("python", PYTHON), ("javascript", JAVASCRIPT)):
        old, new = (
            rig.cli("key", "create", f"{language}-{n}", "--role", "service:billing").split()[-1] for n in (1, 2)
        )
        file = rig.dir / f"{language}.key"
        file.write_text(old)

        def replace():
            if CONTROL:
                file.write_text(new)
                time.sleep(1.5)
            rig.cli("key", "revoke", f"{language}-1")
            threading.Timer(2, file.write_text, [new]).start()

        rig.reset()
        rig.on["acted"] = replace
        close = getattr(rig, language)(driver, TOKEN=rig.root(language), KEY_FILE=str(file)).result()
        left = len(rig.call("ListPermits", root=language).get("permits", []))
        wrong |= close == "closed" and left > 0
        saw.append(f"{language}: after {rig.events} the guard is {close}, with {left} permits open")
    return wrong, "; ".join(saw)


main(play)
