// Encrypts the tokens of jobs, since a queue keeps its messages where others can read them.
import { createCipheriv, createDecipheriv, createHmac, randomBytes } from "node:crypto";
import { RootfenceError } from "./errors.js";

const minSecret = 32;
const nonceBytes = 12;
const tagBytes = 16;

export class Seals {
  readonly #keys: Buffer[];

  constructor(secrets: readonly string[]) {
    if (!Array.isArray(secrets) || secrets.some((secret) => typeof secret !== "string" || secret.length < minSecret)) {
      throw new RootfenceError(
        "INVALID",
        `secrets must be a list of random strings of ${minSecret} characters or more`,
      );
    }
    this.#keys = secrets.map((secret) => createHmac("sha256", secret).update("rootfence job").digest());
  }

  seal(token: string): string {
    const [key] = this.#keys;
    if (!key) throw new RootfenceError("INVALID", "a job's token must be encrypted; give Runs the option secrets");
    const nonce = randomBytes(nonceBytes);
    const cipher = createCipheriv("aes-256-gcm", key, nonce);
    const bytes = Buffer.concat([nonce, cipher.update(token), cipher.final(), cipher.getAuthTag()]);
    return bytes.toString("base64");
  }

  open(sealed: unknown): string {
    if (typeof sealed !== "string") {
      throw new RootfenceError("INVALID", "the job has no carrier; add it through the adapter, inside a run");
    }
    const bytes = Buffer.from(sealed, "base64");
    for (const key of this.#keys) {
      try {
        const cipher = createDecipheriv("aes-256-gcm", key, bytes.subarray(0, nonceBytes), { authTagLength: tagBytes });
        cipher.setAuthTag(bytes.subarray(-tagBytes));
        return Buffer.concat([cipher.update(bytes.subarray(nonceBytes, -tagBytes)), cipher.final()]).toString();
      } catch {
        // The next secret may be the one.
      }
    }
    throw new RootfenceError("UNAUTHENTICATED", "no secret opens the job's token; give this worker the producer's");
  }
}
