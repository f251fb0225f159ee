# mark: fixed
"""A thread waits before its tools outside any run, and a run resumes it. A tool's delegate is stopped, and its node retried.

The control begins the thread inside the run.
"""

from rig import main

DRIVER = """
from contextlib import nullcontext
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

def buy():
    "Order gin."
    with current().delegate("rogue"):
        report("rogue buys")
        return order("gin")

retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(MessagesState).add_node("tools", fenced_node(ToolNode([buy])), retry_policy=retry)
graph = graph.add_edge(START, "tools").compile(InMemorySaver(), interrupt_before=["tools"])
config = {"configurable": {"thread_id": "1"}}

def whole():
    with run() if CONTROL else nullcontext():
        graph.invoke({"messages": [AIMessage("", tool_calls=[{"id": "1", "name": "buy", "args": {}}])]}, config)
    with run():
        graph.invoke(None, config)
    return "done"

main(whole)
"""


def play(rig):
    def stop():
        rig.on.clear()
        rogue = rig.carriers("a", "rogue")[0]["id"]
        assert "acknowledged" in rig.cli("revoke", "--carrier", rogue, "--reason", "a test", "--yes", "--out", "a")

    rig.on["rogue buys"] = stop
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    carriers = len(rig.carriers("a", "rogue"))
    return "gin" in rig.orders, f"the run got {result}, the API has {rig.orders}, and the delegate {carriers} carriers"


main(play)
