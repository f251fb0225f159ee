# mark: fixed
"""One of a service's three proxy nodes is paused. Then 20 Runs in each language, which know all three, make one write."""

import os
import signal
import time

from rig import CONTROL, main, wait

JAVASCRIPT = """
import { Runs } from "rootfence";
import { client, env, order } from "./shared.mjs";

for (let i = 0; i < 20; i++) {
  const runs = new Runs(client, { proxies: { orders: env.ORDERS.split(",") } });
  runs.run({ token: env.TOKEN, name: `run ${i}`, services: ["orders"] }, () => order("ts")).catch(console.log);
}
"""

PYTHON = """
from threading import Thread
from shared import *

def buy(i):
    runs = Runs(Client(env["NODE"]), proxies={"orders": env["ORDERS"].split(",")})
    with runs.run(env["TOKEN"], f"run {i}", services=["orders"]):
        order("py")

for i in range(20):
    Thread(target=buy, args=(i,)).start()
"""


def play(rig):
    tokens = rig.root("ts"), rig.root("py")
    pid = next(node["pid"] for node in rig.file["nodes"] if node.get("proxyUrl"))
    os.kill(pid, signal.SIGKILL if CONTROL else signal.SIGSTOP)
    try:
        time.sleep(3)
        rig.javascript(JAVASCRIPT, TOKEN=tokens[0])
        rig.python(PYTHON, TOKEN=tokens[1])
        wait(lambda: len(rig.orders) == 40, 100)
        done = [rig.orders.count(name) for name in ("ts", "py")]
    finally:
        if not CONTROL:
            os.kill(pid, signal.SIGCONT)
    return done != [
        20,
        20,
    ], f"within 100 s, {done[0]} of 20 TypeScript runs and {done[1]} of 20 Python runs made their write"


main(play)
