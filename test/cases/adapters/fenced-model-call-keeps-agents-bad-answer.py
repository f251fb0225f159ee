# mark: fixed
"""An agent asks its model through the proxy, with a new key as the guide says. The next node of its subgraph refuses the
answer, and the parent's retry policy runs that subgraph again. The control asks the model directly.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { createAgent } from "langchain";
import { current, fresh } from "rootfence";
import { fenced } from "rootfence/langgraph";
import { control, inRun, langchainModel, main } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const answers = ["tea", "poison"];
let answer;
const model = await langchainModel(async () => {
  if (!control) await (await current().fetch("orders", "/chat", { method: "POST", body: "a prompt", key: fresh })).text();
  answer = answers.pop();
  return [];
});
const agent = createAgent({ model, tools: [], middleware: fenced("advisor") });
async function choose() {
  await agent.invoke({ messages: ["choose"] });
  return { item: answer };
}
function check({ item }) {
  if (item === "poison") throw new Error("a bad answer");
  return {};
}
const advisor = new StateGraph(State).addNode("choose", choose).addNode("check", check)
  .addEdge(START, "choose").addEdge("choose", "check").compile();
const retryPolicy = { initialInterval: 1, jitter: false, logWarning: false };
const graph = new StateGraph(State).addNode("advise", advisor, { retryPolicy }).addEdge(START, "advise").compile({ checkpointer: new MemorySaver() });
const config = { configurable: { thread_id: "1" } };
await main(() => inRun(() => graph.invoke({ item: "" }, config)).then(({ item }) => item, (error) => error.message));
"""

PYTHON = """
from typing import TypedDict
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced
from shared import *

State = TypedDict("State", {"item": object})
answers, given = ["tea", "poison"], []

def script(_):
    if not CONTROL:
        current().request("orders", "POST", "/chat", body="a prompt", key=rootfence.FRESH)
    given.append(answers.pop())
    return []

agent = create_agent(scripted(script), [], middleware=fenced("advisor"))

def choose(_):
    agent.invoke({"messages": ["choose"]})
    return {"item": given[-1]}

def check(state):
    if state["item"] == "poison":
        raise ConnectionError("a bad answer")

advisor = StateGraph(State).add_sequence([choose, check]).add_edge(START, "choose").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(State).add_node("advise", advisor, retry_policy=retry).add_edge(START, "advise").compile(InMemorySaver())

def whole():
    with run():
        try:
            return graph.invoke({"item": ""}, {"configurable": {"thread_id": "1"}})["item"]
        except ConnectionError as error:
            return error

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= result != "tea"
        saw.append(f"{name}: the run got {result}")
    return wrong, "; ".join(saw)


main(play)
