/** Keys that carry their time. */
import { createHash } from "node:crypto";
import { RootfenceError } from "./errors.js";

/**
 * Returns the key of a job's effect: a UUIDv7 of the job's creation time, and of a hash of its id.
 * A cluster with an archive keeps nothing of such a key on its nodes, once the effect is some hours old.
 *
 * Pass the time that is stored with the job, and never the present. Another millisecond gives another key,
 * so a job that is delivered again would act again. Give each effect of one job an id of its own.
 */
export function stampedKey(created: Date, id: string): string {
  const ms = created.getTime();
  if (!(ms > 0 && ms < 2 ** 48) || !id) {
    throw new RootfenceError("INVALID", "a stamped key needs a job's id and its stored creation time, after 1970");
  }
  const tail = createHash("sha256").update(id).digest().subarray(0, 10);
  // The UUID's version and variant.
  tail[0] = 0x70 | (tail.readUInt8(0) & 0x0f);
  tail[2] = 0x80 | (tail.readUInt8(2) & 0x3f);
  const digits = ms.toString(16).padStart(12, "0") + tail.toString("hex");
  return digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
