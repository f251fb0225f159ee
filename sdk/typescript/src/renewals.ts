// Numbers a process's renewals, so that the cluster can ignore one that a later renewal has overtaken.

import { randomUUID } from "node:crypto";
import type { Json } from "./messages.js";

let sender: string | undefined;
let sequence = 0;

/** Returns the function that makes one attempt of a new renewal. */
export function orderedRenewal(request: Json, send: (request: Json) => Promise<Json>): () => Promise<Json> {
  sender ??= randomUUID();
  // It follows the clock, so that a process that is restored from a snapshot does not use its numbers again.
  sequence = Math.max(sequence + 1, Date.now() * 1000);
  const ordered = { ...request, sender, sequence: String(sequence) };
  return () => send(ordered);
}
