"""What the Python drivers share."""

import os
import sys
import traceback
from urllib.request import ProxyHandler, build_opener

from rootfence import Client, Error, Runs, current

env = os.environ
CONTROL = bool(env["CONTROL"])
runs = Runs(Client(env["NODE"]), proxies={"orders": env["ORDERS"].split(",")})


def run(name="run"):
    return runs.run(env["TOKEN"], name, services=["orders", "tickets"])


def report(event):
    """Return once the script has done what it wants to do at this point."""
    with build_opener(ProxyHandler({})).open(env["TEST"] + "/report", event.encode()) as answer:
        return answer.read().decode()


def order(item):
    return current().request("orders", "POST", "/orders", body=item).body.decode()


def main(body):
    try:
        print("result:", body())
    except Error as error:
        traceback.print_exc()
        print("result:", error.reason)


def scripted(script):
    """A LangChain model. The script gets the number of tool results so far, and returns (tool, item) pairs."""
    from uuid import uuid4

    from langchain_core.language_models import BaseChatModel
    from langchain_core.messages import AIMessage
    from langchain_core.outputs import ChatGeneration, ChatResult

    class Scripted(BaseChatModel):
        @property
        def _llm_type(self):
            return "scripted"

        def bind_tools(self, *_, **__):
            return self

        def _generate(self, messages, *_, **__):
            wanted = script(sum(message.type == "tool" for message in messages))
            calls = [{"id": str(uuid4()), "name": name, "args": {"item": item}} for name, item in wanted]
            return ChatResult(
                generations=[ChatGeneration(message=AIMessage("" if calls else "done", tool_calls=calls))]
            )

    return Scripted()


def celery_app(fence_all=True):
    """Return the guide's application, and the base class of fenced tasks."""
    from celery import Celery, signals
    from rootfence.celery import fenced_task

    base, url = fenced_task(runs, ["s" * 32]), f"redis://127.0.0.1:{env['REDIS']}"
    app = Celery(broker=url, backend=url, task_cls=base if fence_all else None)
    app.conf.update(task_acks_late=True, task_reject_on_worker_lost=True)

    def failed(sender, exception, **_):
        report(f"failed {sender.name} {str(exception).partition(':')[0]}")

    signals.task_failure.connect(failed, weak=False)
    signals.task_success.connect(lambda sender, **_: report(f"succeeded {sender.name}"), weak=False)
    signals.worker_ready.connect(lambda **_: report("ready"), weak=False)
    return app, base


def send_or_work(app, send):
    if sys.argv[1] == "work":
        app.worker_main(["worker", "-c2", "--without-mingle", "--without-gossip", "--hostname=worker@localhost"])
    else:
        main(send)
