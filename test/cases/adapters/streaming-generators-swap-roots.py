# mark: fixed
"""A Python generator streams a graph inside its run. One thread reads two such streams in turn, of the roots a and b.

Root a is revoked before its graph's write. The control reads one stream after the other.
"""

from rig import main

DRIVER = """
from contextlib import suppress
from itertools import chain, zip_longest
from langgraph.graph import START, MessagesState, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

def plan(state):
    return {}

def buy(state):
    report("buying")
    order(state["messages"][0].text)

graph = StateGraph(MessagesState).add_sequence([plan, fenced_node(buy)]).add_edge(START, "plan").compile()

def stream(root):
    with suppress(Error), runs.run(env[root], "run", services=["orders"]):
        yield from graph.stream({"messages": f"tea of {root}"})

main(lambda: len(list((chain if CONTROL else zip_longest)(stream("a"), stream("b")))))
"""


def play(rig):
    def revoke():
        del rig.on["buying"]
        assert "acknowledged" in rig.cli("revoke", "a", "--reason", "a test", "--yes", "--out", "a")

    rig.on["buying"] = revoke
    rig.python(DRIVER, a=rig.root("a"), b=rig.root("b")).result()
    return "tea of a" in rig.orders, f"after the revoke of a was acknowledged, the API got {rig.orders}"


main(play)
