// Chooses a node or an edge for each attempt. A service's calls stay with one until it fails, and then move on.
import type { SecureContextOptions } from "node:tls";
import { isTransient, messageOf, RootfenceError, reasonOf } from "./errors.js";
import type { Json } from "./messages.js";
import { Node, originOf, Silence } from "./node.js";
import { authority, quote } from "./token.js";

const minTimeoutMs = 1000;
const maxTimeoutMs = 8000;
const mapIntervalMs = 1000;
const newWork = ["Authority/Spawn", "Sink/Commit", "Sink/Admit"];
const noAuthority = "this node is no authority";
/** A client that is served asks for the map this often, so that it hears of new nodes before the last old one goes. */
const refreshIntervalMs = 30_000;

interface ClusterMap {
  clusterId: string;
  version: string;
  nodes: { id: string; url: string }[];
  groups: Group[];
}

interface Group {
  kind: string;
  service?: string;
  members: string[];
}

export class Cluster {
  readonly #tls: SecureContextOptions;
  readonly #nodes = new Map<string, Node>();
  readonly #timeouts = new Map<string, number>();
  /** The URLs that the client was given, and the id of the node that has answered at each. */
  readonly #given = new Map<Node, string | undefined>();
  #members = new Map<string, Set<string>>();
  /** The first map decides whether every call goes to the given edges. */
  #edges: string[] = [];
  #routes = new Map<string, string[]>();
  #map: ClusterMap | undefined;
  #mapAskedAt = -Infinity;
  #fetching: Promise<void> | undefined;

  constructor(urls: readonly string[], tls: SecureContextOptions) {
    if (urls.length === 0) throw new RootfenceError("INVALID", "the client has no URL; name at least one node");
    this.#tls = tls;
    for (const url of shuffled(urls)) this.#given.set(this.#node(originOf(url)), undefined);
  }

  /** Sends a request once, to a node of the service or of the authority. */
  async attempt(service: string, method: string, request: Json, key = ""): Promise<Json> {
    const mapped = await this.#choose(service);
    const prefersGiven = service === authority && key && this.#edges.length === 0;
    const node = (prefersGiven && (await this.#chooseGiven(mapped))) || mapped;
    if (performance.now() - this.#mapAskedAt > refreshIntervalMs) {
      this.#mapAskedAt = performance.now();
      await this.#askMap(node);
    }
    const headers: Record<string, string> = service === authority ? {} : { "Rootfence-Service": service };
    if (key) headers.Authorization = `Bearer ${key}`;
    const post = (to: Node) => this.#post(to, service, method, encode(request), headers, Number(request.waitMs ?? 0));
    return post(node).catch((error) => {
      if (node === mapped || reasonOf(error) !== "INVALID" || !messageOf(error).includes(noAuthority)) throw error;
      // That URL leads to several nodes, as a load balancer's does.
      this.#given.set(node, "");
      return post(mapped);
    });
  }

  close(): void {
    for (const node of this.#nodes.values()) node.close();
  }

  /** `waitMs` is how long the request asks the node to hold its answer. */
  async #post(
    node: Node,
    service: string,
    method: string,
    body: string | Buffer,
    headers = {},
    waitMs = 0,
  ): Promise<Json> {
    // The timeout follows what this call last took: a paused node is left soon, and a slow cluster still answers.
    const call = `${service} ${method}`;
    const allowTwice = (ms: number) => this.#timeouts.set(call, Math.min(Math.max(2 * ms, minTimeoutMs), maxTimeoutMs));
    const timeoutMs = this.#timeouts.get(call) ?? minTimeoutMs;
    const began = performance.now();
    try {
      const reply = await node.post(method, body, headers, timeoutMs + waitMs);
      allowTwice(performance.now() - began);
      node.failedAt = 0;
      return reply;
    } catch (error) {
      if (error instanceof RootfenceError && error.cause instanceof Silence) allowTwice(timeoutMs);
      // Moving on from an overload would only add handshakes, and questions for the map.
      const stays = reasonOf(error) === "OVERLOADED" && newWork.includes(method);
      if (isTransient(reasonOf(error)) && !stays) node.failedAt = performance.now();
      throw error;
    }
  }

  async #choose(service: string): Promise<Node> {
    let node = this.#best(service);
    // When every node of the service has failed, it may have moved.
    if (!node || (node.failedAt && !this.#fetching && performance.now() - this.#mapAskedAt > mapIntervalMs)) {
      this.#fetching ??= this.#fetchMap().finally(() => {
        this.#fetching = undefined;
      });
      await this.#fetching;
      node = this.#best(service);
    }
    if (node) return node;
    throw new RootfenceError("INVALID", `this cluster has no service ${quote(service)}; check its spelling, or add it`);
  }

  #best(service: string): Node | undefined {
    const nodes = (this.#routes.get(service) ?? []).map((url) => this.#node(url));
    if (nodes.every((node) => node.failedAt && !node.reached)) {
      // The map's URLs cannot be reached from here, as behind a load balancer.
      nodes.push(...[...this.#given.keys()].filter((node) => this.#leadsTo(node, service)));
    }
    return byHealth(nodes)[0];
  }

  #leadsTo(given: Node, service: string): boolean {
    return this.#members.get(service)?.has(this.#given.get(given) ?? "") ?? false;
  }

  /** A URL that was given may be an operator port, or the only way to its node, so calls with a key prefer it. */
  async #chooseGiven(mapped: Node): Promise<Node | undefined> {
    for (const node of byHealth([...this.#given.keys()])) {
      if (node.failedAt > mapped.failedAt) break;
      if (this.#given.get(node) === undefined) await this.#askMap(node);
      if (this.#leadsTo(node, authority)) return node;
    }
    return undefined;
  }

  #node(url: string): Node {
    const node = this.#nodes.get(url) ?? new Node(url, this.#tls);
    this.#nodes.set(url, node);
    return node;
  }

  /** Asks any of the map's nodes in turn. Only a client with no map at all asks more than three in one attempt. */
  async #fetchMap(): Promise<void> {
    this.#mapAskedAt = performance.now();
    let problem = "";
    const known = new Set([...this.#given.keys(), ...[...this.#routes.values()].flat().map((url) => this.#node(url))]);
    for (const node of byHealth(shuffled([...known])).slice(0, this.#map ? 3 : Infinity)) {
      problem = await this.#askMap(node);
      if (!problem) return;
    }
    throw new RootfenceError("UNAVAILABLE", `no node gave the cluster's map (${problem})`);
  }

  /** Returns what went wrong, or "". */
  async #askMap(node: Node): Promise<string> {
    const { failedAt } = node;
    try {
      const answer = await this.#post(node, "", "Cluster/GetMap", "{}");
      const map = answer.map as ClusterMap;
      this.#adopt({ ...map, groups: [...map.groups, ...((answer.addedPartitions ?? []) as Group[])] }, answer.edge);
      if (this.#given.has(node)) this.#given.set(node, String(answer.node));
      // A node that is cut off from its groups still has a map, so this says nothing of its health.
      node.failedAt = failedAt;
      return "";
    } catch (error) {
      node.failedAt = performance.now();
      return `${node.url}: ${messageOf(error)}`;
    }
  }

  #adopt(map: ClusterMap, edge: unknown): void {
    if (this.#map && map.clusterId !== this.#map.clusterId) {
      throw new Error(`its map is not that of cluster ${this.#map.clusterId}`);
    }
    if (this.#map && BigInt(map.version) <= BigInt(this.#map.version)) return;
    const members = new Map<string, Set<string>>();
    for (const group of map.groups.filter(({ kind }) => kind === "sink" || kind === authority)) {
      const service = group.service || authority;
      members.set(service, new Set([...(members.get(service) ?? []), ...group.members]));
    }
    if (edge && !this.#map) this.#edges = [...this.#given.keys()].map(({ url }) => url);
    const nodes = shuffled(map.nodes);
    const urlsOf = (ids: Set<string>) =>
      this.#edges.length > 0 ? this.#edges : nodes.filter(({ id }) => ids.has(id)).map(({ url }) => url);
    this.#routes = new Map([...members].map(([service, ids]) => [service, urlsOf(ids)]));
    this.#members = members;
    this.#map = map;
  }
}

/** A payload is given as bytes. Its base64 needs no escapes, so it is kept from the encoder's slow scan. */
function encode({ payload, ...others }: Json): string | Buffer {
  const text = JSON.stringify(others);
  if (!Buffer.isBuffer(payload)) return text;
  const base64 = Buffer.from(payload.toString("base64"), "latin1");
  return Buffer.concat([Buffer.from(`${text.slice(0, -1)},"payload":"`), base64, Buffer.from('"}')]);
}

/** Each client has its own order, which spreads a fleet over the nodes. */
function shuffled<T>(items: readonly T[]): T[] {
  const ranked = items.map((item) => ({ item, rank: Math.random() }));
  return ranked.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
}

function byHealth(nodes: Node[]): Node[] {
  return nodes.sort((a, b) => a.failedAt - b.failedAt);
}
