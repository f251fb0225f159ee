// Notes that the adapter keeps in a graph's checkpoints. They hold no token.
// A checkpointer may drop metadata, but must keep the versions that each node has seen. So a mark is a node that has
// seen nothing, which LangGraph copies to every later checkpoint, also to an edit's.
import type { BaseCheckpointSaver, Checkpoint, CheckpointMetadata } from "@langchain/langgraph";

const prefix = "__rootfence_";
const editorsKey = "rootfence_as_nodes";

/** Returns the words of each mark of this kind. The SDKs of 0.6.0 made none. */
export function marksOf({ versions_seen }: Checkpoint, kind: string): string[][] {
  const start = `${prefix}${kind}_`;
  return Object.keys(versions_seen).flatMap((key) =>
    key.startsWith(start) ? [key.slice(start.length).split("_")] : [],
  );
}

/** Returns a checkpointer that puts the mark in whatever it saves. */
export function marking(saver: BaseCheckpointSaver, kind: string, ...words: (string | number)[]): BaseCheckpointSaver {
  const plain = plainSavers.get(saver) ?? saver;
  const mark = { [prefix + [kind, ...words].join("_")]: {} };
  const put: BaseCheckpointSaver["put"] = (config, checkpoint, ...rest) =>
    plain.put(config, { ...checkpoint, versions_seen: { ...checkpoint.versions_seen, ...mark } }, ...rest);
  return withPut(plain, put);
}

/** Returns a checkpointer that records in whose names an edit is made. That is true of one checkpoint alone. */
export function editingAs(saver: BaseCheckpointSaver, nodes: string[]): BaseCheckpointSaver {
  return withPut(saver, (config, checkpoint, metadata, ...rest) =>
    saver.put(config, checkpoint, Object.assign({ [editorsKey]: nodes }, metadata), ...rest),
  );
}

export function isEditedAs(metadata: CheckpointMetadata | undefined, node: string): boolean {
  const nodes: unknown = metadata && Reflect.get(metadata, editorsKey);
  return Array.isArray(nodes) && nodes.includes(node);
}

function withPut(plain: BaseCheckpointSaver, put: BaseCheckpointSaver["put"]): BaseCheckpointSaver {
  const marker = new Proxy(plain, {
    get(_, name) {
      const value = name === "put" ? put : Reflect.get(plain, name);
      return typeof value === "function" && name !== "constructor" ? value.bind(plain) : value;
    },
  });
  plainSavers.set(marker, plain);
  return marker;
}

/** A subgraph inherits its parent's checkpointer, and must not get its mark. */
const plainSavers = new WeakMap<BaseCheckpointSaver, BaseCheckpointSaver>();
