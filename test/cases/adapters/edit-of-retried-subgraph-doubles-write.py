# mark: open
"""A subgraph fails once before any write, is retried, orders, and waits. A person edits its state, and resumes it.

The control has no failure.
"""

from rig import main

DRIVER = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
config = {"configurable": {"thread_id": "1"}}
failures = [] if CONTROL else [ConnectionError("the model is away")]

def choose(state):
    if failures:
        raise failures.pop()
    return {"item": "gin"}

def buy(state):
    order("milk")
    interrupt("is that all?")

checkout = StateGraph(State).add_sequence([choose, fenced_node(buy)]).add_edge(START, "choose").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(State).add_node("checkout", checkout, retry_policy=retry).add_edge(START, "checkout").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ""}, config)
    state = graph.get_state(config, subgraphs=True).tasks[0].state
    graph.update_state(state.config, {"item": "tea"}, "choose")
    with run():
        return graph.invoke(Command(resume="yes"), config)["item"]

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["milk"], f"the run got {result}, and the API has {rig.orders}"


main(play)
