# mark: open
"""A node puts the present request's number in its delegate's name, and in the input of that delegate's subgraph.
The subgraph orders and ends, and then the node waits, and is resumed.

The control keeps the name.
"""

from rig import main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced_node
from shared import *

def buy(state):
    order("tea")

checkout = StateGraph(MessagesState).add_node(fenced_node(buy)).add_edge(START, "buy").compile()
requests = iter(range(9))

def shop(state):
    request = next(requests)
    with current().delegate(f"buyer {0 if CONTROL else request}"):
        checkout.invoke({"messages": f"request {request}"})
    interrupt("is that all?")

graph = StateGraph(MessagesState).add_node(fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    for input in ({"messages": "shop"}, Command(resume="yes")):
        with run():
            graph.invoke(input, {"configurable": {"thread_id": "1"}})
    return "done"

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return len(rig.orders) > 1, f"the run got {result}, and the API has {rig.orders}"


main(play)
