# mark: fixed
"""A Python node calls one wrapped function twice, for two equal orders. The control wraps the node in its place."""

from rig import main

DRIVER = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
buy_one = order if CONTROL else fenced_node(order)

def buy(_):
    buy_one("tea", 1)
    buy_one("tea", 2)

graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ""}, {"configurable": {"thread_id": "1"}})
    return "done"

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea", "tea"], f"the run got {result}, and the API has {rig.orders}"


main(play)
