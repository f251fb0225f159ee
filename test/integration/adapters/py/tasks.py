"""The task "buy" orders tea twice and sends a chain: "wrap" orders paper, and "post" a stamp."""

import os
import sys
from typing import Any

from celery import Celery, signals
from rig import MODE, SERVICES, TOKEN, main, order, report, runs

from rootfence.celery import fenced_task

app = Celery(broker=f"redis+socket://{os.environ['REDIS']}", task_cls=fenced_task(runs, ["s" * 32]))
app.conf.update(task_acks_late=True, task_reject_on_worker_lost=True)
if MODE == "killed":
    # A worker that starts takes back what another has not acknowledged for this long.
    app.conf.broker_transport_options = {"visibility_timeout": 0.001}


def shop(task: Any, item: str, mode: str = "") -> None:
    report(f"began {task.name}")
    if mode == "no retries" and task.request.retries:
        raise RuntimeError("a retry was counted")
    order(item)
    if task.name == "buy":
        order(f"{item}/2")
        (wrap.si("paper").set(job_id="paper") | post.si("stamp").set(job_id="stamp")).delay()
        if mode == "fails once" and not task.request.retries:
            raise RuntimeError("a passing fault")


def failed(exception: Exception, **_: object) -> None:
    report(f"failed {str(exception).partition(':')[0]}")


def send() -> str:
    with runs.run(TOKEN, "run", services=SERVICES):
        buy.apply_async(("tea", MODE), job_id="tea")
    return "sent"


buy, wrap, post = (
    app.task(shop, name=name, bind=True, autoretry_for=(Exception,), default_retry_delay=0)
    for name in ("buy", "wrap", "post")
)
signals.task_failure.connect(failed)
if sys.argv[1] == "send":
    main(send)
else:
    app.worker_main(
        [
            "worker",
            "--concurrency=1",
            "--loglevel=debug",
            "--without-mingle",
            "--without-gossip",
            "--hostname=worker@localhost",
        ]
    )
