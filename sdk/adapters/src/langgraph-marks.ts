// Notes that the adapter keeps in a graph's checkpoints. They hold no token.
// A checkpointer may drop metadata, but must keep the versions that each node has seen. So a mark is a node that has
// seen nothing, which LangGraph copies to every later checkpoint, also to an edit's.
import type { BaseCheckpointSaver, Checkpoint } from "@langchain/langgraph";

const prefix = "__rootfence_";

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
