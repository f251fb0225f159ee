# mark: open
"""A task's retry gives a thread with a checkpointer an input that has the attempt's number.

The control resumes the thread.
"""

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
    graph.invoke(None if resumes else {"messages": f"shop {task.request.retries}"}, {"configurable": {"thread_id": "1"}})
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
    return rig.orders.count("tea") > 1, f"the run got {result}, and the API has {rig.orders}"


main(play)
