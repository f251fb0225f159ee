// Notes that the adapter keeps in a graph's checkpoints. They hold no token.
// A checkpointer may drop metadata, but must keep the versions that each node has seen. So a mark is a node that has
// seen nothing, which LangGraph copies to every later checkpoint, also to an edit's.
import type { BaseCheckpointSaver, Checkpoint, CheckpointMetadata } from "@langchain/langgraph";
import { noTask } from "./langgraph-history.js";

const prefix = "__rootfence_";
const editorsKey = "rootfence_as_nodes";

/** By kind, the words of a mark. A checkpoint has one mark of each kind. */
type Marks = Record<string, (string | number)[]>;

/** Returns the words of the mark of this kind, if there is one. The SDKs of 0.6.0 made none. */
export function markOf({ versions_seen }: Checkpoint, kind: string): string[] {
  const start = `${prefix}${kind}_`;
  const key = Object.keys(versions_seen).find((key) => key.startsWith(start));
  return key?.slice(start.length).split("_") ?? [];
}

/** Returns a checkpointer that puts the marks in whatever it saves. */
export function marking(saver: BaseCheckpointSaver, marks: Marks): BaseCheckpointSaver {
  const plain = plainSavers.get(saver) ?? saver;
  const put: BaseCheckpointSaver["put"] = (config, checkpoint, ...rest) => {
    const seen = { ...checkpoint.versions_seen };
    for (const [kind, words] of Object.entries(marks)) {
      for (const key of Object.keys(seen)) if (key.startsWith(`${prefix}${kind}_`)) delete seen[key];
      seen[prefix + [kind, ...words].join("_")] = {};
    }
    return plain.put(config, { ...checkpoint, versions_seen: seen }, ...rest);
  };
  const marker = replacing(plain, "put", put);
  plainSavers.set(marker, plain);
  return marker;
}

/** Returns a checkpointer that records in whose names an edit is made. That is true of one checkpoint alone. */
export function editingAs(saver: BaseCheckpointSaver, nodes: string[]): BaseCheckpointSaver {
  const editor = replacing(saver, "put", (config, checkpoint, metadata, ...rest) =>
    saver.put(config, checkpoint, Object.assign({ [editorsKey]: nodes }, metadata), ...rest),
  );
  plainSavers.set(editor, saver);
  return editor;
}

/**
 * Returns a checkpointer that hides an answer which was given without an id. LangGraph leaves that answer stored after
 * a task has taken it. Subgraphs inherit this checkpointer.
 */
export function withoutPendingAnswer(saver: BaseCheckpointSaver): BaseCheckpointSaver {
  const plain = plainSavers.get(saver) ?? saver;
  return replacing(plain, "getTuple", async (...args) => {
    const saved = await plain.getTuple(...args);
    const pendingWrites = saved?.pendingWrites?.filter(
      ([task, channel]) => task !== noTask || channel !== "__resume__",
    );
    return saved && pendingWrites ? { ...saved, pendingWrites } : saved;
  });
}

export function isEditedAs(metadata: CheckpointMetadata | undefined, node: string): boolean {
  const nodes: unknown = metadata && Reflect.get(metadata, editorsKey);
  return Array.isArray(nodes) && nodes.includes(node);
}

function replacing<Name extends "put" | "getTuple">(
  plain: BaseCheckpointSaver,
  replaced: Name,
  method: BaseCheckpointSaver[Name],
): BaseCheckpointSaver {
  return new Proxy(plain, {
    get(_, name) {
      const value = name === replaced ? method : Reflect.get(plain, name);
      return typeof value === "function" && name !== "constructor" ? value.bind(plain) : value;
    },
  });
}

/** A subgraph inherits its parent's checkpointer, and must not get its mark. */
const plainSavers = new WeakMap<BaseCheckpointSaver, BaseCheckpointSaver>();
