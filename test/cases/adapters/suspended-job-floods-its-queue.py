# mark: by-hand
"""A job adds 20 jobs, and its root is suspended just before the last. The suspension lasts 30 s."""

import time
from collections import Counter

from rig import CONTROL, main, until

BULLMQ = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, inRun, order, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("mail", { connection })));
await inRun(() => queue.add("campaign", {}));
const work = fencedProcessor(runs, async (job) => {
  if (job.name === "mail") return order(`mail ${job.data.to}`);
  for (let to = 0; to < 20; to++) {
    if (to === 19) await report("nearly");
    await queue.add("mail", { to });
  }
});
new Worker("mail", work, { connection }).on("completed", (job) => report(`succeeded ${job.name}`));
"""

CELERY = """
from shared import *

app, _ = celery_app()

@app.task(name="mail")
def mail(to):
    order(f"mail {to}")

@app.task(name="campaign")
def campaign():
    for to in range(20):
        if to == 19:
            report("nearly")
        enqueue(mail.s(to))

def send():
    with run():
        enqueue(campaign.s())

send_or_work(app, send)
"""


def play(rig):
    saw, wrong = [], False
    rig.redis()
    for name in ("bullmq", "celery"):

        def suspend():
            del rig.on["nearly"]
            if not CONTROL:
                rig.cli("suspend", name, "--reason", "a test")

        rig.reset()
        rig.on["nearly"] = suspend
        if name == "celery":
            rig.python(CELERY, "send", TOKEN=rig.root(name)).result()
        worker = rig.python(CELERY, "work") if name == "celery" else rig.javascript(BULLMQ, TOKEN=rig.root(name))
        until("the job began", lambda: "nearly" in rig.events)
        if not CONTROL:
            time.sleep(30)
            rig.cli("resume", name)
        until("all mails were sent", lambda: len(rig.orders) >= 20)
        time.sleep(8)
        ran = Counter(rig.events)["succeeded mail"]
        worker.kill()
        wrong |= ran > 60  # A fair fix may let the job begin again once or twice.
        saw.append(f"{name}: 20 jobs became {ran}, with {len(rig.orders)} effects")
    return wrong, "; ".join(saw)


main(play)
