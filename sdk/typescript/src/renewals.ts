// Numbers a process's renewals, so that the cluster can ignore one that a later renewal has overtaken.

import { randomUUID } from "node:crypto";
import { messageOf, reasonOf } from "./errors.js";
import type { Json } from "./messages.js";

let sender: string | undefined;
let sequence = 0;

/** Returns the function that makes one attempt of a new renewal. */
export function orderedRenewal(request: Json, send: (request: Json) => Promise<Json>): () => Promise<Json> {
  sender ??= randomUUID();
  // It follows the clock, so that a process that is restored from a snapshot does not use its numbers again.
  sequence = Math.max(sequence + 1, Date.now() * 1000);
  const ordered = { ...request, sender, sequence: String(sequence) };
  return () =>
    send(ordered).catch((error: unknown) => {
      // A node or an edge from before 0.7.0 refuses the fields, and so has done nothing.
      if (reasonOf(error) !== "INVALID" || !messageOf(error).includes('"sender"')) throw error;
      return send(request);
    });
}
