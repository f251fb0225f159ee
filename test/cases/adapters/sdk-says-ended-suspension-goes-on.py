# mark: fixed
"""A suspension waits for an open permit, and somebody resumes meanwhile. The cluster then answers OVERRULED.

The SDK must not say that the suspension is pending and goes on, while the root acts. With --control nobody resumes.
"""

import threading

from rig import CONTROL, main

PYTHON = """
from shared import *
from rootfence import CarrierSpec

client = Client(env["NODE"], key=env["KEY"])
guard, [agent] = client.guard("billing"), client.spawn(env["TOKEN"], CarrierSpec("agent", ["billing"]))

def attempt(call):
    try:
        call()
        return "ok"
    except Error as error:
        return error.reason

attempt(lambda: guard.run(agent.token, "lost", "", lambda _: 1 / 0))
report("suspending")
if sys.argv[1] == "root":
    told = attempt(lambda: client.suspend(env["ROOT"], reason="a look", retry_for=5))
else:
    told = attempt(lambda: client.suspend_services("billing", reason="a look", retry_for=5))
report("told")
print("result:", told, attempt(lambda: guard.run(agent.token, "next", "", lambda _: None)))
"""

JAVASCRIPT = """
import { Client } from "rootfence";
import { env, main, report, variant } from "./shared.mjs";

const client = new Client(env.NODE, { key: env.KEY }), guard = client.guard("billing");
const attempt = (call) => call.then(() => "ok", (error) => error.reason);
await main(async () => {
  const [{ token }] = await client.spawn(env.TOKEN, [{ name: "agent", services: ["billing"] }]);
  await attempt(guard.run({ token, key: "lost" }, () => Promise.reject(new Error("timed out"))));
  await report("suspending");
  const told = await attempt(
    variant === "root"
      ? client.suspend({ roots: [env.ROOT], reason: "a look" }, { retryForMs: 5000 })
      : client.suspendServices({ services: ["billing"], reason: "a look" }, { retryForMs: 5000 }),
  );
  await report("told");
  return `${told} ${await attempt(guard.run({ token, key: "next" }, () => {}))}`;
});
"""


def play(rig):
    rig.cli("service", "declare", "billing", "--finished-within", "10m")
    saw, wrong = [], False
    for language, driver in (("python", PYTHON), ("javascript", JAVASCRIPT)):
        for variant in ("root", "service"):
            root = f"{language}-{variant}"
            which = [root] if variant == "root" else ["--service", "billing"]
            resume = threading.Timer(0 if CONTROL else 2.5, rig.cli, ["resume", *which])
            rig.reset()
            if not CONTROL:
                rig.on["suspending"] = resume.start
            rig.on["told"] = lambda: CONTROL or resume.join()
            env = {"TOKEN": rig.root(root), "ROOT": root, "KEY": rig.file["operatorKey"]}
            told, effect = getattr(rig, language)(driver, variant, **env).result().split()
            if CONTROL:
                resume.start()
            resume.join()
            wrong |= told == "PENDING" and effect == "ok"
            saw.append(f"{root}: the call got {told}, and the next effect {effect}")
    return wrong, "; ".join(saw)


main(play)
