// What the adapters for agent frameworks and queues share. It holds no permit and is no fence: it carries tokens.
import { Branch, type Tree } from "./branch.js";
import type { Client } from "./client.js";
import { Proxies } from "./proxies.js";
import { Seals } from "./seals.js";
import { parseToken } from "./token.js";
import { Unfinished } from "./unfinished.js";
import { type Narrowing, type Settings, Work } from "./work.js";

export interface RunsOptions {
  /** For each protected HTTP API, the URLs of its proxies. */
  proxies?: Record<string, string | readonly string[]>;
  /** For queues. The first encrypts the tokens of new jobs, and any of them opens one. */
  secrets?: readonly string[];
}

export interface RunSpec extends Narrowing {
  /** A root's token, which needs `services`, or a carrier's. */
  token: string;
  /** Unique under the token. The same name again is a retry of the same run, with the same carriers. */
  name: string;
}

/** Starts runs and jobs. A process should share one. */
export class Runs {
  readonly #client: Client;
  readonly #settings: Settings;
  readonly #unfinished = new Unfinished();

  constructor(client: Client, { proxies = {}, secrets = [] }: RunsOptions = {}) {
    this.#client = client;
    this.#settings = {
      proxies: new Map(Object.entries(proxies).map(([service, urls]) => [service, new Proxies(service, urls)])),
      seals: new Seals(secrets),
    };
  }

  /** Runs `body` under a carrier of its own. If that is found revoked, it throws REVOKED whatever `body` does. */
  async run<T>({ token, name, services, allow }: RunSpec, body: () => T | PromiseLike<T>): Promise<T> {
    parseToken(token);
    const tree: Tree = {
      client: this.#client,
      whenSuspended: "wait",
      heldBack: new Set(),
      unfinished: this.#unfinished,
    };
    tree.top = new Branch(tree, token).child({ name, services, allow, kind: "task" });
    return this.#complete(tree.top, body);
  }

  /** For adapters: runs a job under the carrier from `Work.job`. After SUSPENDED, run it again later. */
  async runJob<T>(
    sealed: unknown,
    body: () => T | PromiseLike<T>,
    { whenSuspended = "yield" }: Partial<Pick<Tree, "whenSuspended">> = {},
  ): Promise<T> {
    const tree: Tree = { client: this.#client, whenSuspended, heldBack: new Set(), unfinished: this.#unfinished };
    return this.#complete(new Branch(tree, this.#settings.seals.open(sealed)), body);
  }

  async #complete<T>(branch: Branch, body: () => T | PromiseLike<T>): Promise<T> {
    const result = await branch.perform(() => new Work(this.#settings, branch).run(body));
    await branch.complete();
    return result;
  }
}
