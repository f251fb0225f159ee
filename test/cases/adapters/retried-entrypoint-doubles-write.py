# mark: open
"""A LangGraph entrypoint has a retry policy, and fails once after its fenced task has paid.
With --control the policy and the failure are the task's own."""

from rig import main

DRIVER = """
from shared import *
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node

policy, failures = RetryPolicy(initial_interval=0.1), [ConnectionError()]

@task(retry_policy=policy if CONTROL else None)
@fenced_node
def pay(item):
    order(item)
    if CONTROL and failures:
        raise failures.pop()

@entrypoint(checkpointer=InMemorySaver(), retry_policy=None if CONTROL else policy)
def flow(_):
    pay("tea").result()
    if failures:
        raise failures.pop()
    return "done"

def work():
    with run():
        return flow.invoke({}, {"configurable": {"thread_id": "t"}})

main(work)
"""


def play(rig):
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return len(rig.orders) > 1, f"the run got {result}, and the API has {rig.orders}"


main(play)
