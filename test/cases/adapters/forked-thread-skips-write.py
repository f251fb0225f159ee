# mark: fixed
"""A Python thread is forked before a node that has ended, and a loop's waiting node is answered with an edit.
Each such node then makes an equal order. A node also passes its settings on to a graph, without LangGraph's own.

The control runs each graph in two threads, and passes nothing on.
"""

from rig import main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.config import get_config
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.types import interrupt
from rootfence.langgraph import fenced_node
from shared import *

def line(state):
    return f"{get_config()['configurable']['thread_id']} {len(state['messages'])}"

def graph_of(node, after=END):
    graph = StateGraph(MessagesState).add_sequence([("plan", lambda state: {}), ("buy", fenced_node(node))])
    return graph.add_edge(START, "plan").add_edge("buy", after)

def twice(builder, edit):
    graph, config = builder.compile(InMemorySaver()), {"configurable": {"thread_id": "1"}}
    with run():
        graph.invoke({"messages": "shop"}, config)
        if CONTROL:
            graph.invoke({"messages": "shop"}, {"configurable": {"thread_id": "2"}})
        else:
            before = next(state for state in graph.get_state_history(config) if state.tasks)
            graph.invoke(None, graph.update_state(before.config, {"messages": "another"}, edit))

def pass_on(state, config):
    own = {key: value for key, value in config["configurable"].items() if not key.startswith(("__pregel", "checkpoint"))}
    graph_of(lambda state: {"messages": order("rum", line(state))}).compile().invoke(state, None if CONTROL else {"configurable": own})

def whole():
    twice(graph_of(lambda state: {"messages": order("tea", line(state))}), "plan")
    twice(graph_of(lambda state: {"messages": interrupt(order("milk", line(state)))}, "buy"), "buy")
    twice(graph_of(pass_on), "plan")
    return "done"

main(whole)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return sorted(rig.orders) != sorted(["tea", "milk", "rum"] * 2), f"the run got {result}, the API {rig.orders}"


main(play)
