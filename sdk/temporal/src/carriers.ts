// Seals tokens, and turns a lineage into its carriers. Spawning a name again gives the same carrier.
import { createCipheriv, createDecipheriv, createHash, randomBytes } from "node:crypto";
import { type CarrierSpec, type Client, parseToken, RootfenceError } from "rootfence";
import type { Lineage } from "./lineage.js";

const minSecret = 32;
const maxDepth = 64;
const nonceBytes = 12;
const tagBytes = 16;

export class Carriers {
  readonly #client: Client;
  /** One for each secret. The first seals. */
  readonly #keys: [Buffer, ...Buffer[]];

  constructor(client: Client, secret: string, otherSecrets: string[]) {
    this.#client = client;
    this.#keys = [keyOf(secret), ...otherSecrets.map(keyOf)];
  }

  /** Spawns a workflow's carrier, so that the parent's own token never reaches Temporal. */
  async start(parent: string, workflowId: string, services?: readonly string[]): Promise<Lineage> {
    return this.#seal(await this.spawn(parent, workflowId, "task", services), workflowId);
  }

  /** Spawns the carrier of the last workflow, and returns a lineage with its own token. */
  async startChild(child: Lineage): Promise<Lineage> {
    const id = child.workflows.at(-1) ?? "";
    const parent = await this.workflowToken({ ...child, workflows: child.workflows.slice(0, -1) });
    // A parent that was rebound may have used the id before, for a child that has ended with its root.
    for (let name = id; ; ) {
      const token = await this.spawn(parent, name, "task");
      try {
        await this.checkHeld(token);
      } catch (error) {
        if (reasonAmong(error, "REVOKED")) {
          name = `${id} after ${parseToken(token).carrier}`;
          continue;
        }
        // A worker without the auditor's key cannot tell.
        if (!reasonAmong(error, "UNAUTHENTICATED", "FORBIDDEN")) throw error;
      }
      return this.#seal(token, id);
    }
  }

  /**
   * Throws REVOKED if the carrier has ended. A revoked root does not prove that, since the carrier may have been
   * rebound. A spawn of a new name does: it is refused, or its child is born under the root to ask about next.
   * `known` keeps the answers about roots.
   */
  async checkHeld(carrier: string, known = new Map<string, Promise<boolean>>()): Promise<void> {
    for (let latest = carrier; ; ) {
      const { root, epoch } = parseToken(latest);
      const id = `${root}/${epoch}`;
      const cut = known.get(id) ?? this.#client.getRevocation({ root, epoch }).then(({ state }) => state !== "live");
      known.set(id, cut);
      if (!(await cut)) return;
      latest = await this.spawn(carrier, `outlived ${id}`, "call");
    }
  }

  #seal(token: string, workflowId: string): Lineage {
    const nonce = randomBytes(nonceBytes);
    const cipher = createCipheriv("aes-256-gcm", this.#keys[0], nonce);
    const sealed = Buffer.concat([nonce, cipher.update(token), cipher.final(), cipher.getAuthTag()]);
    return { sealed: sealed.toString("base64"), workflows: [workflowId] };
  }

  /** Returns the token of the last workflow's carrier, and spawns those on the way that do not exist yet. */
  async workflowToken({ sealed, workflows }: Lineage): Promise<string> {
    if (workflows.length > maxDepth) {
      throw new RootfenceError("TOO_LARGE", `workflows are nested ${workflows.length} deep; nest at most ${maxDepth}`);
    }
    let token = this.#open(Buffer.from(sealed, "base64"));
    for (const id of workflows.slice(1)) token = await this.spawn(token, id, "task");
    return token;
  }

  /** Returns the token of the parent's child of that name. By default it has all of the parent's services. */
  async spawn(parent: string, name: string, kind: CarrierSpec["kind"], only?: readonly string[]): Promise<string> {
    const services = only ?? parseToken(parent).audiences.filter((audience) => audience !== "authority");
    if (services.length === 0) {
      throw new RootfenceError("INVALID", "a root's own token names no services; give the workflow's to withParent");
    }
    const [{ token }] = await this.#client.spawn(parent, [{ name: carrierName(name), kind, services }]);
    return token;
  }

  #open(sealed: Buffer): string {
    for (const key of this.#keys) {
      try {
        const cipher = createDecipheriv("aes-256-gcm", key, sealed.subarray(0, nonceBytes), {
          authTagLength: tagBytes,
        }).setAuthTag(sealed.subarray(-tagBytes));
        return Buffer.concat([cipher.update(sealed.subarray(nonceBytes, -tagBytes)), cipher.final()]).toString();
      } catch {
        // It may have been sealed with the next one.
      }
    }
    throw new RootfenceError(
      "UNAUTHENTICATED",
      "no secret of this process opens the workflow's token; give it the secret that the workflow was started with",
    );
  }
}

/** Returns the first of the reasons that an error, or one of its causes, has. */
export function reasonAmong(error: unknown, ...reasons: string[]): string | undefined {
  for (let depth = 0; error instanceof Error && depth < 32; error = error.cause, depth++) {
    if (error instanceof RootfenceError && reasons.includes(error.reason)) return error.reason;
  }
  return undefined;
}

function keyOf(secret: string): Buffer {
  const bytes = Buffer.byteLength(secret ?? "");
  if (bytes < minSecret) {
    const message = `a secret has ${bytes} bytes, and needs ${minSecret}; make one with \`openssl rand -hex 32\``;
    throw new RootfenceError("INVALID", message);
  }
  return createHash("sha256").update(`rootfence temporal 1\n${secret}`).digest();
}

/** Replaces a name that is too long, or not printable ASCII, with its digest. */
function carrierName(name: string): string {
  return /^[ -~]{1,128}$/.test(name) ? name : `sha256:${createHash("sha256").update(name).digest("hex")}`;
}
