# mark: fixed
"""An upstream answers a guard's effect with 403 and Retry-After, as GitHub's rate limit does. The guide says that a status
settles as at the proxy, where that frees the key. With --control the status is 429."""

from rig import main

PYTHON = """
from shared import *
from rootfence import CarrierSpec, Result

client = Client(env["NODE"], key=env["KEY"])
guard, [agent] = client.guard("billing"), client.spawn(env["TOKEN"], CarrierSpec("agent", ["billing"]))
guard.run(agent.token, "k", "", lambda _: Result("later", status=429 if CONTROL else 403, headers=[("Retry-After", "1")]))
main(lambda: guard.run(agent.token, "k", "", lambda _: Result("done", status=201)).outcome)
"""

JAVASCRIPT = """
import { Client } from "rootfence";
import { control, env, main } from "./shared.mjs";

const client = new Client(env.NODE, { key: env.KEY }), guard = client.guard("billing");
const [{ token }] = await client.spawn(env.TOKEN, [{ name: "agent", services: ["billing"] }]);
await guard.run({ token, key: "k" }, () => ({ status: control ? 429 : 403, headers: new Headers({ "Retry-After": "1" }) }));
await main(async () => (await guard.run({ token, key: "k" }, () => ({ status: 201 }))).outcome);
"""


def play(rig):
    got = {
        language: getattr(rig, language)(driver, TOKEN=rig.root(language), KEY=rig.file["operatorKey"]).result()
        for language, driver in (("python", PYTHON), ("javascript", JAVASCRIPT))
    }
    return set(got.values()) != {"committed"}, f"the retry with the same key got {got}"


main(play)
