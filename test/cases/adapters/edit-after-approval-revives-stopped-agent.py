# mark: fixed
"""A node gets an approval and starts an agent, which is stopped. A person edits the state, and resumes the thread.

The control resumes with no edit.
"""

from rig import main

PYTHON = """
from contextlib import suppress
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced, fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}

def buy(item: str):
    "Order an item."
    report("rogue buys")
    return order(item)

rogue = create_agent(scripted(lambda results: [] if results else [("buy", "gin")]), [buy], middleware=fenced("rogue"))

def shop(state):
    order("ticket")
    interrupt("may the agent shop?")
    return rogue.invoke({"messages": "shop"})

graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def turn(input):
    with run():
        graph.invoke(input, config)
    return "done"

def whole():
    turn({"messages": "shop"})
    with suppress(Error):
        turn(Command(resume="yes"))
    if not CONTROL:
        graph.update_state(config, {"messages": "a note"})
    return turn(Command(resume="yes"))

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("py", rig.python, PYTHON)]:

        def stop():
            rig.on.clear()
            rogue = rig.carriers(name, "rogue")[0]["id"]
            assert "acknowledged" in rig.cli("revoke", "--carrier", rogue, "--reason", "a test", "--yes", "--out", name)

        rig.reset()
        rig.on["rogue buys"] = stop
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["ticket"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
        saw.append(f"the stopped agent has {len(rig.carriers(name, 'rogue'))} carriers")
    return wrong, "; ".join(saw)


main(play)
