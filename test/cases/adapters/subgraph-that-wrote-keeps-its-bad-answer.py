# mark: fixed
"""A subgraph files a ticket and asks a model in one node, and its next node raises for a bad answer. Its caller is retried.

In the control it files no ticket.
"""

from rig import main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

answers = ["nonsense", "tea"]

def ask(state):
    if not CONTROL:
        order("ticket")
    return {"messages": answers.pop(0)}

def buy(state):
    if state["messages"][-1].text != "tea":
        raise ConnectionError("a bad answer")
    order("tea")

buyer = StateGraph(MessagesState).add_sequence([fenced_node(ask), fenced_node(buy)]).add_edge(START, "ask").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(MessagesState).add_node("shop", buyer, retry_policy=retry).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    try:
        with run():
            graph.invoke({"messages": "shop"}, {"configurable": {"thread_id": "1"}})
    except ConnectionError as error:
        return error
    return "done"

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return "tea" not in rig.orders or rig.orders.count(
        "ticket"
    ) > 1, f"the run got {result}, and the API has {rig.orders}"


main(play)
