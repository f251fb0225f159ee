# mark: fixed
"""A JavaScript thread is forked before a node that has ordered and returned nothing. The fork makes an equal order.

In the control the node returns an update.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
async function buy(state) {
  const messages = await order("tea", state.messages.at(-1).text);
  if (control) return { messages };
}
const graph = new StateGraph(MessagesAnnotation)
  .addSequence({ plan: () => ({ messages: "a plan" }), buy: fencedNode(buy) })
  .addEdge(START, "plan")
  .compile({ checkpointer: new MemorySaver() });
async function whole() {
  await graph.invoke({ messages: "shop" }, config);
  const before = (await Array.fromAsync(graph.getStateHistory(config))).find(({ tasks }) => tasks[0]?.name === "buy");
  await graph.invoke(null, await graph.updateState(before.config, { messages: "another" }, "plan"));
  return "done";
}
await main(() => inRun(whole));
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
