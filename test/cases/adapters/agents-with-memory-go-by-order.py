# mark: open
"""A node runs two agents with checkpointers of their own, each in a named delegate. The second waits for a person.
The resumed node skips the first.

The control runs both again.
"""

from rig import main

DRIVER = """
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced, fenced_node
from shared import *

def buy(item: str):
    "Order an item."
    return order(item if item == "tea" else interrupt("which?"))

def shop(state):
    for item in list(items):
        model = scripted(lambda results: [] if results else [("buy", item)])
        with current().delegate(item):
            create_agent(model, [buy], checkpointer=True, middleware=fenced("buyer")).invoke({"messages": "shop"})
        if not CONTROL:
            items.remove(item)

items = ["tea", "milk"]
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    for input in ({"messages": "shop"}, Command(resume="milk")):
        with run():
            graph.invoke(input, {"configurable": {"thread_id": "1"}})
    return "done"

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea", "milk"], f"the run got {result}, and the API has {rig.orders}"


main(play)
