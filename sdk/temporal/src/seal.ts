// A sealed token is a nonce, then AES-256-GCM's output. The nonce binds it to one workflow id, in a way that earlier
// releases, whose nonces were random, pass over: its first bytes are a MAC of the token, which says that the rest are
// a MAC of the token and the id. Two tokens share a nonce no more often than by chance.
import { createCipheriv, createDecipheriv, createHash, createHmac, timingSafeEqual } from "node:crypto";
import { RootfenceError } from "rootfence";
import type { Lineage } from "./lineage.js";

const minSecret = 32;
const nonceBytes = 12;
const markBytes = 5;
const tagBytes = 16;

export class CopiedHeader extends RootfenceError {
  constructor() {
    super("FORBIDDEN", "this header was made for another workflow; start the workflow inside withParent");
  }
}

interface Key {
  cipher: Buffer;
  nonce: Buffer;
}

export class Seals {
  /** One for each secret. The first seals. */
  readonly #keys: [Key, ...Key[]];

  constructor(secret: string, otherSecrets: string[]) {
    this.#keys = [keyOf(secret), ...otherSecrets.map(keyOf)];
  }

  /** Returns a lineage with the first workflow's token, which only the last workflow can use. */
  seal(token: string, workflows: string[]): Lineage {
    const nonce = nonceOf(this.#keys[0], token, workflows);
    const cipher = createCipheriv("aes-256-gcm", this.#keys[0].cipher, nonce);
    const sealed = Buffer.concat([nonce, cipher.update(token), cipher.final(), cipher.getAuthTag()]);
    return { sealed: sealed.toString("base64"), workflows };
  }

  /** Returns the token of the lineage's first workflow. */
  open(lineage: Lineage): string {
    const sealed = Buffer.from(lineage.sealed, "base64");
    for (const key of this.#keys) {
      const token = decrypt(key, sealed);
      if (token === undefined) continue;
      const want = nonceOf(key, token, lineage.workflows);
      const matches = (bytes: number) => timingSafeEqual(sealed.subarray(0, bytes), want.subarray(0, bytes));
      if (matches(markBytes) && !matches(nonceBytes)) throw new CopiedHeader();
      return token;
    }
    throw new RootfenceError(
      "UNAUTHENTICATED",
      "no secret of this process opens the workflow's token; give it the secret that the workflow was started with",
    );
  }
}

function decrypt(key: Key, sealed: Buffer): string | undefined {
  try {
    const cipher = createDecipheriv("aes-256-gcm", key.cipher, sealed.subarray(0, nonceBytes), {
      authTagLength: tagBytes,
    }).setAuthTag(sealed.subarray(-tagBytes));
    return Buffer.concat([cipher.update(sealed.subarray(nonceBytes, -tagBytes)), cipher.final()]).toString();
  } catch {
    return undefined;
  }
}

function nonceOf(key: Key, token: string, workflows: string[]): Buffer {
  const mac = (text: string, bytes: number) => createHmac("sha256", key.nonce).update(text).digest().subarray(0, bytes);
  return Buffer.concat([mac(token, markBytes), mac(`${token}\n${workflows.at(-1)}`, nonceBytes - markBytes)]);
}

function keyOf(secret: string): Key {
  const bytes = Buffer.byteLength(secret ?? "");
  if (bytes < minSecret) {
    const message = `a secret has ${bytes} bytes, and needs ${minSecret}; make one with \`openssl rand -hex 32\``;
    throw new RootfenceError("INVALID", message);
  }
  const derive = (purpose: string) => createHash("sha256").update(`${purpose}\n${secret}`).digest();
  return { cipher: derive("rootfence temporal 1"), nonce: derive("rootfence temporal nonce 1") };
}
