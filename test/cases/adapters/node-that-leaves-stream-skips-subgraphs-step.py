# mark: fixed
"""A node with a retry policy reads its subgraph's stream, and raises at a bad answer. Nothing has written.

The control reads the stream to its end first.
"""

from rig import main

DRIVER = """
import asyncio
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
config = {"configurable": {"thread_id": "1"}}
answers = ["tea", "poison"]
steps = [("choose", lambda _: {"item": answers.pop()}), ("explain", lambda _: {})]
advisor = StateGraph(State).add_sequence(steps).add_edge(START, "choose").compile()

def buy(_):
    stream = advisor.stream({"item": ""}, stream_mode="updates")
    item = "nothing"
    for update in list(stream) if CONTROL else stream:
        if update.get("choose") and (item := update["choose"]["item"]) == "poison":
            raise ConnectionError("a bad answer")
    order(item)

async def abuy(_):
    stream = advisor.astream({"item": ""}, stream_mode="updates")
    item = "nothing"
    async for update in stream:
        if update.get("choose") and (item := update["choose"]["item"]) == "poison" and not CONTROL:
            break
    if item == "poison":
        raise ConnectionError("a bad answer")
    order(item)

is_async = sys.argv[1] == "async"
retry = RetryPolicy(initial_interval=0.2, jitter=False)
graph = StateGraph(State).add_node("buy", fenced_node(abuy if is_async else buy), retry_policy=retry).add_edge(START, "buy").compile(InMemorySaver())

def whole():
    with run():
        try:
            asyncio.run(graph.ainvoke({"item": ""}, config)) if is_async else graph.invoke({"item": ""}, config)
        except ConnectionError as error:
            return error
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name in ("sync", "async"):
        rig.reset()
        result = rig.python(DRIVER, name, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
