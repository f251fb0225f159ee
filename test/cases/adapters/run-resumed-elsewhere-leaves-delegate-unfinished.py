# mark: open
"""A graph's first node has a delegate, and its second waits for a person. Another process resumes the run, which ends.
The delegate's carrier must be finished then, or no seal ever takes it or its run. The control resumes in the same process.
"""

from rig import main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
import rootfence.langgraph
from shared import *

def buy(state):
    with current().delegate("buyer"):
        order("tea")

graph = StateGraph(MessagesState).add_sequence([buy, ("ask", lambda state: interrupt("right?") and {})])
graph = graph.add_edge(START, "buy").compile(InMemorySaver())

def whole():
    # A process has a Runs of its own.
    for own, given in ((runs, {"messages": "shop"}), (runs if CONTROL else Runs(Client(env["NODE"])), Command(resume="yes"))):
        with own.run(env["TOKEN"], "run", services=["orders"]):
            graph.invoke(given, {"configurable": {"thread_id": "1"}})
    return "done"

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    left = [carrier["name"] for carrier in rig.carriers("a", ("run", "buyer")) if not carrier.get("finished")]
    return left, f"the run got {result}, and the unfinished carriers are {left}"


main(play)
