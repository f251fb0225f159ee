// Turns a lineage into its carriers. Spawning a name again gives the same carrier.
import { createHash } from "node:crypto";
import { type CarrierSpec, type Client, parseToken, RootfenceError, type ServiceSuspension } from "rootfence";
import type { Lineage } from "./lineage.js";
import type { Questions, Withdrawn } from "./questions.js";
import { Seals } from "./seal.js";

const maxDepth = 64;

export class EndedToken extends RootfenceError {
  constructor(refusal: unknown) {
    super(
      "UNAUTHENTICATED",
      `the token will never work again, as after a restore or once its key is retired: ${refusal}`,
    );
  }
}

export class Carriers {
  readonly #client: Client;
  readonly #seals: Seals;
  /** The last answer of listServiceSuspensions, which asks every suspended partition. It is kept for a second. */
  #suspensions: Promise<ServiceSuspension[]> | undefined;

  constructor(client: Client, secret: string, otherSecrets: string[]) {
    this.#client = client;
    this.#seals = new Seals(secret, otherSecrets);
  }

  /** Spawns a workflow's carrier, so that the parent's own token never reaches Temporal. */
  async start(parent: string, workflowId: string, name: string, services?: readonly string[]): Promise<Lineage> {
    return this.#seals.seal(await this.spawn(parent, name, "task", services), [workflowId]);
  }

  /** Spawns the carrier of a workflow's child, and returns a lineage with its own token. */
  async startChild(parent: Lineage, id: string, name: string): Promise<Lineage> {
    try {
      return this.#seals.seal(await this.spawn(await this.workflowToken(parent), name, "task"), [id]);
    } catch (error) {
      if (!reasonAmong(error, "REVOKED", "TOO_LARGE")) throw error;
      // The child starts with no carrier, and its activities meet the same refusal.
      return this.unenteredChild(parent, id, name);
    }
  }

  /** Returns the lineage of a child that has no carrier yet. */
  unenteredChild(parent: Lineage, id: string, name: string): Lineage {
    return this.#seals.seal(this.#seals.open(parent), [...parent.workflows, name, id]);
  }

  /** Returns those of the carrier's services that are suspended. A worker whose key is refused knows of none. */
  async suspendedServices(carrier: string): Promise<string[]> {
    const forget = () => {
      this.#suspensions = undefined;
    };
    this.#suspensions ??= this.#client.listServiceSuspensions().finally(() => setTimeout(forget, 1000).unref());
    const standing = await this.#suspensions.catch((error) => (mayPass(error) ? Promise.reject(error) : []));
    return servicesOf(carrier).filter((name) => standing.some(({ all, service }) => all || service === name));
  }

  /** Reports whether the root that the carrier was born under holds it, and is not suspended. */
  async runsUnderFirstRoot(token: string): Promise<boolean> {
    const { root, epoch, carrier } = parseToken(token);
    const { revocation, stoppedCarriers, suspended } = await this.#client.getRoot({ root, epoch });
    return revocation.state === "live" && !suspended && !stoppedCarriers.includes(carrier);
  }

  /**
   * Throws REVOKED if the carrier has ended. A revoke or a stop does not prove that, since the carrier may have been
   * rebound. A spawn of a new name does: it is refused, or its child is born under the root to ask about next.
   * Otherwise it returns whether the root that holds the carrier is suspended, if that is known.
   */
  async checkHeld(carrier: string, questions?: Questions): Promise<{ suspended?: boolean }> {
    const own = parseToken(carrier).carrier;
    for (let latest = carrier; ; ) {
      const { root, epoch } = parseToken(latest);
      const id = `${root}/${epoch}`;
      const ask = () => this.#withdrawnBy(latest);
      const gone = await (questions?.withdrawnBy(id, ask) ?? ask());
      if (gone !== "all" && !gone.has(own)) return { suspended: gone.suspended };
      latest = await this.spawn(carrier, `outlived ${id}`, "call");
    }
  }

  /** Returns the token of the last workflow's carrier, and spawns those on the way that do not exist yet. */
  async workflowToken(lineage: Lineage): Promise<string> {
    const { workflows } = lineage;
    if (workflows.length > maxDepth) {
      throw new RootfenceError("TOO_LARGE", `workflows are nested ${workflows.length} deep; nest at most ${maxDepth}`);
    }
    let token = this.#seals.open(lineage);
    for (const id of workflows.slice(1)) token = await this.spawn(token, id, "task");
    return token;
  }

  /**
   * Returns an activity's token. Its carrier is a step, which a rebind of the workflow takes along.
   * It is a job if it was spawned before release 0.6.0, or cluster version 6.
   */
  spawnActivity(workflow: string, name: string): Promise<string> {
    return this.spawn(workflow, name, "step").catch((error) => {
      if (!reasonAmong(error, "KEY_REUSED", "INVALID")) throw error;
      return this.spawn(workflow, name, "job");
    });
  }

  /** Returns the token of the parent's child of that name. By default it has all of the parent's services. */
  async spawn(parent: string, name: string, kind: CarrierSpec["kind"], only?: readonly string[]): Promise<string> {
    const services = only ?? servicesOf(parent);
    if (services.length === 0) {
      throw new RootfenceError("INVALID", "a root's own token names no services; give the workflow's to withParent");
    }
    try {
      const [{ token }] = await this.#client.spawn(parent, [{ name: carrierName(name), kind, services }]);
      return token;
    } catch (error) {
      if (!reasonAmong(error, "UNAUTHENTICATED")) throw error;
      // A worker with a bad key, or at another cluster, cannot read the root.
      throw await this.#withdrawnBy(parent).then(
        () => new EndedToken(error),
        () => error,
      );
    }
  }

  async #withdrawnBy(carrier: string): Promise<Withdrawn> {
    const { root, epoch } = parseToken(carrier);
    const { revocation, stoppedCarriers, suspended } = await this.#client.getRoot({ root, epoch });
    if (revocation.state !== "live") return "all";
    return Object.assign(new Set(stoppedCarriers), { suspended: Boolean(suspended) });
  }
}

export const servicesOf = (token: string): string[] =>
  parseToken(token).audiences.filter((audience) => audience !== "authority");

/** Reports a failure to get the cluster's answer. */
export const mayPass = (error: unknown): boolean =>
  reasonAmong(error, "UNAVAILABLE", "OVERLOADED", "STALE_VIEW", "OUTCOME_UNKNOWN") !== undefined;

/** Returns the first of the reasons that an error, or one of its causes, has. */
export function reasonAmong(error: unknown, ...reasons: string[]): string | undefined {
  return causesOf(error).find(({ reason }) => reasons.includes(reason))?.reason;
}

/** Returns rootfence's errors among an error and its causes. */
export function causesOf(error: unknown): RootfenceError[] {
  const found = [];
  for (let depth = 0; error instanceof Error && depth < 32; error = error.cause, depth++) {
    if (error instanceof RootfenceError) found.push(error);
  }
  return found;
}

/** Replaces a name that is too long, or not printable ASCII, with its digest. */
function carrierName(name: string): string {
  return /^[ -~]{1,128}$/.test(name) ? name : `sha256:${createHash("sha256").update(name).digest("hex")}`;
}
