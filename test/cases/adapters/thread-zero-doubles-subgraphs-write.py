# mark: fixed
"""A thread's id is the number 0. A node fails once after its subgraph has ordered, and is retried.

The control's id is 1.
"""

from rig import main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

buy, faults = fenced_node(lambda state: {"messages": order("tea")}), [ConnectionError()]
buyer = StateGraph(MessagesState).add_node("buy", buy).add_edge(START, "buy").compile()

def shop(state):
    buyer.invoke(state)
    if faults:
        raise faults.pop()

retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop), retry_policy=retry).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"messages": "shop"}, {"configurable": {"thread_id": 1 if CONTROL else 0}})
    return "done"

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea"], f"the run got {result}, and the API has {rig.orders}"


main(play)
