# mark: fixed
"""A sub-agent's other middleware reviews its answer in after_agent, and sends it back to the model. The root is long-lived,
so it seals what has finished. With --control the review is in after_model."""

from rig import main

DRIVER = """
from shared import *
from langchain.agents import create_agent
from langchain.agents.middleware import after_agent, after_model
from langchain_core.tools import tool
from rootfence.langgraph import fenced

wanted = ["tea"]

@tool
def buy(item: str):
    "Buy an item."
    return order(item)

@(after_model if CONTROL else after_agent)(can_jump_to=["model"])
def review(state, runtime):
    if "milk" not in wanted and not state["messages"][-1].tool_calls:
        wanted.append("milk")
        report("reviewing")
        return {"jump_to": "model", "messages": [("user", "You forgot the milk.")]}

model = scripted(lambda done: [("buy", item) for item in wanted[done:]])
buyer = create_agent(model, [buy], middleware=fenced("buyer", [review]))

@tool
def ask(item: str):
    "Ask the buyer."
    return buyer.invoke({"messages": [("user", item)]})["messages"][-1].text

planner = create_agent(scripted(lambda done: [] if done else [("ask", "shop")]), [ask], middleware=fenced("planner"))

def work():
    with run():
        return planner.invoke({"messages": [("user", "go")]})["messages"][-2].text.partition(":")[0]

main(work)
"""


def play(rig):
    token = rig.root("a")
    rig.on["reviewing"] = lambda: rig.age("a", token)
    result = rig.python(DRIVER, TOKEN=token).result()
    return rig.orders != ["tea", "milk"], f"under a live root the planner got {result}, and the API has {rig.orders}"


main(play)
