# mark: fixed
"""A Celery task's LangGraph agent makes the same two parallel calls in each attempt. One gets 429 once, and is the slower one in the retry.

The control keeps that call the faster one.
"""

from rig import main, until

DRIVER = """
import threading
from langchain.agents import create_agent
from rootfence.langgraph import fenced
from shared import *

app, _ = celery_app()
model = scripted(lambda results: [] if results else [("buy", "tea"), ("buy", "milk")])

@app.task(name="shop", bind=True, autoretry_for=(ConnectionError,), default_retry_delay=0)
def shop(self):
    faster, sent = "milk" if self.request.retries and not CONTROL else "tea", threading.Event()

    def buy(item: str):
        "Order an item."
        if item != faster:
            sent.wait(10)
        answer = order(item)
        sent.set()
        return answer

    messages = create_agent(model, [buy], middleware=fenced("buyer")).invoke({"messages": "shop"})["messages"]
    if any(message.type == "tool" and message.text != "bought" for message in messages):
        raise ConnectionError("a rate limit")

def send():
    with run():
        enqueue(shop.s())

send_or_work(app, send)
"""


def play(rig):
    limits = ["tea"]

    def limit(request, body):
        if body in limits:
            request.answer(429, limits.pop())
            return True

    rig.redis()
    rig.before_order = limit
    rig.python(DRIVER, "work")
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    ends = until("the task ended", lambda: [end for end in rig.events if end.startswith(("failed", "succeeded"))])
    return sorted(rig.orders) != ["milk", "tea"], f"{ends[0]}, and the API has {rig.orders}"


main(play)
