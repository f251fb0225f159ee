# mark: fixed
"""On the SDKs of 0.6.0, a node without a wrapper orders, and the next one waits. Today's SDKs resume it, and it orders the same.

The control begins on today's SDKs too.
"""

from rig import CONTROL, main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
import pathlib, pickle, rootfence.langgraph
from shared import *

nodes = [("first", lambda state: {"messages": order("tea")}), ("second", lambda state: {"messages": order(interrupt("more?"), 2)})]
saver, file = InMemorySaver(), pathlib.Path("saved")
graph = StateGraph(MessagesState).add_sequence(nodes).add_edge(START, "first").compile(saver)

def whole():
    start = {"messages": "shop"}
    if file.exists():
        start = Command(resume="tea")
        for name, saved in pickle.loads(file.read_bytes()).items():
            getattr(saver, name).update(saved)
    with run():
        graph.invoke(start, {"configurable": {"thread_id": "1"}})
    file.write_bytes(pickle.dumps({name: dict(getattr(saver, name)) for name in ("storage", "writes", "blobs")}))
    return "done"

main(whole)
"""


def play(rig):
    token = rig.root("a")
    for release in (None if CONTROL else "879eaaa3", None):
        rig.use_sdks_of(release)
        result = rig.python(DRIVER, TOKEN=token).result()
    return rig.orders != ["tea", "tea"], f"the run got {result}, and the API has {rig.orders}"


main(play)
