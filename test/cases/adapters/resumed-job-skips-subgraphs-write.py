# mark: fixed
"""Two nodes of a Celery task's saved graph each run a subgraph that has no checkpointer, with a wrapped ToolNode. The task fails between them, and its retry resumes the thread.

The control has no failure.
"""

from rig import main, until

DRIVER = """
from uuid import uuid4
from langchain_core.messages import AIMessage
from langgraph.prebuilt import ToolNode
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}
app, _ = celery_app()
app.conf.worker_pool = "solo"  # The checkpoints are in memory.
faults = [] if CONTROL else [ConnectionError("a passing fault")]

def buy(line: int):
    "Order tea."
    return order("tea", line)

def model(state):
    return {"messages": AIMessage("", tool_calls=[{"id": str(uuid4()), "name": "buy", "args": {"line": len(state["messages"])}}])}

def between(state):
    if faults:
        raise faults.pop()

buyer = StateGraph(MessagesState).add_sequence([model, ("tools", fenced_node(ToolNode([buy])))])
buyer = buyer.add_edge(START, "model").compile(checkpointer=False)
graph = StateGraph(MessagesState).add_sequence([("first", buyer), between, ("second", buyer)])
graph = graph.add_edge(START, "first").compile(InMemorySaver())

@app.task(name="shop", bind=True, autoretry_for=(ConnectionError,), default_retry_delay=0)
def shop(self):
    graph.invoke(None if self.request.retries else {"messages": "shop"}, config)

def send():
    with run():
        enqueue(shop.s())

send_or_work(app, send)
"""


def play(rig):
    rig.redis()
    rig.python(DRIVER, "work")
    rig.python(DRIVER, "send", TOKEN=rig.root("a")).result()
    ends = until("the task ended", lambda: [end for end in rig.events if end.startswith(("failed", "succeeded"))])
    return rig.orders != ["tea", "tea"], f"{ends[0]}, and the API has {rig.orders}"


main(play)
