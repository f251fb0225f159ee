# mark: fixed
"""JavaScript. A subgraph, which is a node with a retry policy, asks a person to approve a draft, and then whether to pay.
The person says yes without an id, and the subgraph fails once before it takes that. Asked again, the person says yes by
the interrupt's id. They must then be asked about the payment, which they refuse. In the control nothing fails."""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const failures = control ? [] : [new Error("the price list is away")];
const asked = [];
async function buy() {
  if (asked.length && failures.length) throw failures.pop();
  interrupt("draft");
  if (interrupt("pay") === "yes") await order("tea");
  return {};
}
const State = Annotation.Root({ item: Annotation() });
const inner = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile();
const graph = new StateGraph(State).addNode("shop", inner, { retryPolicy: { initialInterval: 10 } }).addEdge(START, "shop")
  .compile({ checkpointer: new MemorySaver() });
await main(async () => {
  for (let given = { item: "" }; ; ) {
    const question = (await inRun(() => graph.invoke(given, { configurable: { thread_id: "1" } })))?.__interrupt__?.[0];
    if (!question) return JSON.stringify(asked);
    const answer = { draft: "yes", pay: "no" }[question.value];
    given = new Command({ resume: asked.length ? { [question.id]: answer } : answer });
    asked.push(question.value);
  }
});
"""


def play(rig):
    asked = rig.javascript(JAVASCRIPT, TOKEN=rig.root("shop")).result()
    return bool(rig.orders) or "pay" not in asked, f"the person was asked {asked}, and the API has {rig.orders}"


main(play)
