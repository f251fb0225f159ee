// Gives the tasks of LangGraph's functional API the ids that they have in their caller's first attempt.
// A task's id hashes its number among its caller's calls. A retry goes on counting, and a resumption counts from the start.
import { createHash } from "node:crypto";

export interface Identity {
  namespace: string;
  path: unknown;
}

/** The calls of one invocation of a graph. */
export class Calls {
  /** By a retried caller's namespace and attempt, how many calls its earlier attempts had made. */
  readonly #retries = new Map<string, { checkpoint: string; starts: Map<number, number> }>();
  readonly #firsts = new Map<string, Identity & { checkpoint: string }>();

  noteRetry(caller: string, checkpoint: string, attempt: number, calls: number): void {
    const retries = this.#retries.get(caller) ?? { checkpoint, starts: new Map() };
    if (!retries.starts.has(attempt)) retries.starts.set(attempt, calls);
    this.#retries.set(caller, retries);
  }

  /** Returns the namespace and the path that a task has if none of its callers is retried. */
  first(namespace: string, metadata: Record<string, unknown>): Identity {
    const { langgraph_path: path, langgraph_node: node, langgraph_step: step } = metadata;
    const caller = namespace.split("|").slice(0, -1).join("|");
    const [retries, firstCaller] = [this.#retries.get(caller), this.#firsts.get(caller)];
    const checkpoint = (retries ?? firstCaller)?.checkpoint;
    if (!checkpoint || !Array.isArray(path) || path.at(-1) !== true) return { namespace, path };
    const [push, callersPath, number] = [path[0], firstCaller?.path ?? path[1], Number(path[2])];
    const place = number - Math.max(0, ...[...(retries?.starts.values() ?? [])].filter((start) => start <= number));
    const above = `${firstCaller?.namespace ?? caller}|${node}`;
    const id = uuid5(JSON.stringify([above, String(step), node, push, callersPath, place]), checkpoint);
    const first = { namespace: `${above}:${id}`, path: [push, callersPath, place, true], checkpoint };
    this.#firsts.set(namespace, first);
    return first;
  }
}

function uuid5(name: string, namespace: string): string {
  const bytes = createHash("sha1").update(namespace.replaceAll("-", ""), "hex").update(name).digest().subarray(0, 16);
  // The UUID's version and variant.
  bytes[6] = 0x50 | (bytes.readUInt8(6) & 0x0f);
  bytes[8] = 0x80 | (bytes.readUInt8(8) & 0x3f);
  return bytes.toString("hex").replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
