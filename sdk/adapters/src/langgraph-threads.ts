// Reads whether a graph's thread can go on, since a run that is finished while its thread waits could be sealed.
// LangGraph has no hook at a graph's start, so importing this wraps that method.
import { mergeConfigs } from "@langchain/core/runnables";
import { type BaseCheckpointSaver, getConfig } from "@langchain/langgraph";
import { Pregel } from "@langchain/langgraph/pregel";
import { ambient, current, RootfenceError, type Work } from "rootfence";
import { ownerSettings } from "./langgraph-owners.js";
import { within } from "./within.js";

type Compiled = typeof Pregel.prototype;
type Options = Parameters<Compiled["_streamIterator"]>[1];

/** For stored data: the adapter of 0.7.0 listed a node with this prefix in each checkpoint. */
const oldMark = "__rootfence_graph_";

async function* watched(graph: Compiled, input: unknown, options: Options, work: Work) {
  const settings = mergeConfigs(getConfig(), graph.config, options).configurable ?? {};
  const { thread_id, __pregel_checkpointer = graph.checkpointer, __pregel_scratchpad } = settings;
  const saver: BaseCheckpointSaver | boolean | undefined = graph.checkpointer !== false && __pregel_checkpointer;
  // A subgraph has no thread of its own, since the state is its parent's.
  const hasThread = saver && saver !== true && thread_id !== undefined && !__pregel_scratchpad;
  const latest = { configurable: { thread_id, checkpoint_ns: "", __pregel_checkpointer } };
  work.keepWorker();
  if (hasThread) {
    const seen = (await saver.getTuple(latest))?.checkpoint.versions_seen ?? {};
    if (Object.keys(seen).some((node) => node.startsWith(oldMark))) {
      throw new RootfenceError(
        "INVALID",
        "this thread has run with the adapter of 0.7.0, whose agents had other carriers and keys; " +
          "finish its work with that release, and then copy its values to a new thread",
      );
    }
    work.setWaiting(`thread ${thread_id}`, true);
  }
  const start = { nodes: Object.keys(graph.nodes), input, saver: typeof saver === "object" ? saver : undefined };
  const configurable = { ...options?.configurable, ...ownerSettings(start, settings, work.path) };
  yield* within((call) => work.run(call), plain.call(graph, input, { ...options, configurable }));
  if (hasThread) work.setWaiting(`thread ${thread_id}`, (await graph.getState(latest)).tasks.length > 0);
}

const plain = Pregel.prototype._streamIterator;
Pregel.prototype._streamIterator = function (input, options) {
  return ambient.getStore() ? watched(this, input, options, current()) : plain.call(this, input, options);
};
