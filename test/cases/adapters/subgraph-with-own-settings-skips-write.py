# mark: fixed
"""Two nodes invoke a subgraph with settings of their own, and the graph waits for a person between them.

The control gives the subgraph no settings.
"""

from rig import main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}
shop = StateGraph(MessagesState).add_node("buy", fenced_node(lambda state: {"messages": order("tea", len(state["messages"]))})).add_edge(START, "buy").compile()

def call(state):
    return shop.invoke(state, None if CONTROL else {"configurable": {"user": "ada"}})

graph = StateGraph(MessagesState).add_sequence([("first", call), ("ask", lambda state: interrupt("another?") and {}), ("second", call)])
graph = graph.add_edge(START, "first").compile(InMemorySaver())

def whole():
    for start in ({"messages": []}, Command(resume=True)):
        with run():
            state = graph.invoke(start, config)
    return [message.text for message in state["messages"]]

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea", "tea"], f"the graph got {result}, and the API has {rig.orders}"


main(play)
