# mark: fixed
"""A node with a retry policy reads its subgraph's stream, and fails once at a progress event. The subgraph's node that sent
the event orders a second later. One order must be made, under the key that the run was given.
The control fails at the event after the order."""

from rig import main

DRIVER = """
import asyncio, time
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.config import get_stream_writer
from langgraph.graph import START, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
config = {"configurable": {"thread_id": "1"}}
answers = ["black tea", "green tea", "tea"]  # A model words its choice anew each time.
failures = [ConnectionError("the progress could not be shown")]

def place(state):
    get_stream_writer()("ordering")
    time.sleep(1)
    post("order-17", body=state["item"])
    get_stream_writer()("ordered")

steps = [("choose", lambda _: {"item": answers.pop()}), ("place", fenced_node(place))]
buyer = StateGraph(State).add_sequence(steps).add_edge(START, "choose").compile()

def show(event):
    if failures and event == ("ordered" if CONTROL else "ordering"):
        raise failures.pop()

def buy(_):
    stream = buyer.stream({"item": ""}, stream_mode="custom")
    for event in stream:
        show(event)

async def abuy(_):
    async for event in buyer.astream({"item": ""}, stream_mode="custom"):
        show(event)

is_async = sys.argv[1] == "async"
graph = StateGraph(State).add_node("buy", fenced_node(abuy if is_async else buy), retry_policy=RetryPolicy(jitter=False))
graph = graph.add_edge(START, "buy").compile(InMemorySaver())

def whole():
    with run():
        asyncio.run(graph.ainvoke({"item": ""}, config)) if is_async else graph.invoke({"item": ""}, config)
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name in ("sync", "async"):
        rig.reset()
        result = rig.python(DRIVER, name, TOKEN=rig.root(name)).result()
        wrong |= len(rig.orders) != 1
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
