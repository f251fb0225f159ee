# mark: open
"""Python. A subgraph, which is a node with a retry policy, asks a person to approve a draft, and then whether to pay. The
person says yes to the draft without an id, and no to the payment by its id. The paying node fails once before its
`interrupt`. Nothing must be ordered. In the control nothing fails."""

from rig import main

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

failures = []

def draft(_):
    interrupt("draft")

def pay(_):
    if failures:
        raise failures.pop()
    if interrupt("pay") == "yes":
        order("tea")

State = TypedDict("State", {"item": object})
inner = StateGraph(State).add_sequence([fenced_node(draft), fenced_node(pay)]).add_edge(START, "draft").compile()
outer = StateGraph(State).add_node("shop", inner, retry_policy=RetryPolicy(initial_interval=0.01))
graph = outer.add_edge(START, "shop").compile(InMemorySaver())

def whole():
    said, given = [], {"item": ""}
    while True:
        with run():
            questions = (graph.invoke(given, {"configurable": {"thread_id": "1"}}) or {}).get("__interrupt__")
        if not questions:
            return ", ".join(said)
        if questions[0].value == "draft":
            said.append("yes to the draft")
            given = Command(resume="yes")
        else:
            if not CONTROL and "no to the payment" not in said:
                failures.append(ConnectionError("the price list is away"))
            said.append("no to the payment")
            given = Command(resume={questions[0].id: "no"})

main(whole)
"""


def play(rig):
    said = rig.python(PYTHON, TOKEN=rig.root("shop")).result()
    return bool(rig.orders) or "no to" not in said, f"the person said {said}, and the API has {rig.orders}"


main(play)
