# mark: open
"""A task's graph has a checkpointer, and the task's retry gives the thread its input again. The control resumes it."""

from rig import main

DRIVER = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

app, _ = celery_app()
app.conf.task_always_eager = True

def node(state):
    order("tea")

graph = StateGraph(MessagesState).add_node("node", fenced_node(node)).add_edge(START, "node").compile(InMemorySaver())

@app.task(name="buy", bind=True)
def buy(task):
    resumes = CONTROL and task.request.retries
    graph.invoke(None if resumes else {"messages": "shop"}, {"configurable": {"thread_id": "1"}})
    if not task.request.retries:
        raise task.retry(countdown=0)

def send():
    with run():
        return buy.delay().state

main(send)
"""


def play(rig):
    rig.redis()
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea"], f"the retried task ended as {result}, and the API has {rig.orders}"


main(play)
