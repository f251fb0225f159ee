# mark: fixed
"""A node that loops to itself orders and waits. A person answers for it with an edit, and it orders the same again.

The control answers with a resumption.
"""

from rig import main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
const graph = new StateGraph(MessagesAnnotation)
  .addNode("buy", fencedNode(async ({ messages }) => ({ messages: interrupt(await order("tea", messages.length)) })))
  .addEdge(START, "buy")
  .addEdge("buy", "buy")
  .compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ messages: "shop" }, config));
  if (!control) await graph.updateState(config, { messages: "another" }, "buy");
  return (await inRun(() => graph.invoke(control ? new Command({ resume: "another" }) : null, config))).messages.at(-1).text;
});
"""


def play(rig):
    result = rig.javascript(JAVASCRIPT, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea", "tea"], f"the graph got {result}, and the API has {rig.orders}"


main(play)
