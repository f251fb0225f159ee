// Keeps a saved subgraph with the carriers that began it.
// LangGraph finds a node's subgraphs by their order. A resumed node that skips one gives its saved calls to the next,
// which would send them with its own token, even after a stop. So a subgraph's checkpoints record its owner: the
// delegates and agents between its parent graph and its nodes. See journal/a-subgraph-keeps-its-owner.md.
import { createHash } from "node:crypto";
import { type BaseCheckpointSaver, isCommand } from "@langchain/langgraph";
import { RootfenceError } from "rootfence";

type Settings = Record<string, unknown>;

const agentPrefix = "rootfence agent ";
/** The mark is a node that has seen nothing. A checkpointer may drop metadata, but LangGraph copies this to an edit. */
const markPrefix = "__rootfence_owner_";
/** A subgraph inherits its parent's checkpointer, and must not get its mark. */
const plainSavers = new WeakMap<BaseCheckpointSaver, BaseCheckpointSaver>();

const digest = (...parts: string[]) => createHash("sha256").update(JSON.stringify(parts)).digest("hex").slice(0, 32);

/** Returns the name of the middleware whose node says which agent a graph is. */
export function agentNode(name: string): string {
  return agentPrefix + digest(name);
}

/** Returns the settings to add for a graph that runs as the carrier with this path. */
export function ownerSettings(
  { nodes, input, saver }: { nodes: string[]; input: unknown; saver: BaseCheckpointSaver | undefined },
  settings: Settings,
  path: string,
): Settings {
  if (!saver || !settings.__pregel_scratchpad) return { __rootfence_path: path };
  const parents = String(settings.__rootfence_path ?? "");
  const agents = nodes.filter((node) => node.startsWith(agentPrefix));
  const mark = markPrefix + digest(path.startsWith(parents) ? path.slice(parents.length) : path, ...agents);
  const resumes = Boolean(settings.__pregel_resuming) || input === null || input === undefined || isCommand(input);
  return { __rootfence_path: path, __pregel_checkpointer: marking(plainSavers.get(saver) ?? saver, mark, resumes) };
}

/** Returns a checkpointer that marks what it saves. The first checkpoint that it reads is the one that `resumes`. */
function marking(plain: BaseCheckpointSaver, mark: string, resumes: boolean): BaseCheckpointSaver {
  const isOthers = (node: string) => node.startsWith(markPrefix) && node !== mark;
  let mustCheck = resumes;
  const own: Pick<BaseCheckpointSaver, "getTuple" | "put"> = {
    async getTuple(config) {
      const saved = await plain.getTuple(config);
      if (mustCheck && Object.keys(saved?.checkpoint.versions_seen ?? {}).some(isOthers)) {
        throw new RootfenceError(
          "INVALID",
          "this subgraph would go on with the saved state of another delegate or agent, since LangGraph finds a " +
            "node's subgraphs by their order; resume with the same names in the same order, " +
            "and give each subgraph a node of its own",
        );
      }
      mustCheck = false;
      return saved;
    },
    put(config, checkpoint, ...rest) {
      const seen = Object.entries(checkpoint.versions_seen).filter(([node]) => !isOthers(node));
      return plain.put(config, { ...checkpoint, versions_seen: { ...Object.fromEntries(seen), [mark]: {} } }, ...rest);
    },
  };
  const marker = new Proxy(plain, {
    get(_, name) {
      const value = Reflect.get(name === "getTuple" || name === "put" ? own : plain, name);
      return typeof value === "function" && name !== "constructor" ? value.bind(plain) : value;
    },
  });
  plainSavers.set(marker, plain);
  return marker;
}
