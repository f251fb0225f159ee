// A wait is an activity that fails until a suspension ends. The server retries it outside the history, and it reads
// the suspensions, so waiting takes no place in a history or a manifest.
// See journal/bugs/temporal/suspended-service-terminates-wide-workflow.md.
import type { Context } from "@temporalio/activity";
import { RootfenceError } from "rootfence";
import { type Carriers, servicesOf } from "./carriers.js";
import type { Lineage } from "./lineage.js";

/** What one attempt of a wait knows about the services of its token. */
export interface ServiceWait {
  services: number;
  /** Those that are suspended now, and those that were at the last attempt. */
  suspended: string[];
  before: string[];
  /** These count the call's waits, and this wait's attempts. */
  waits: number;
  attempt: number;
}

/**
 * Reports whether the call would probably be refused again. A refusal does not name its service, so while only some
 * are suspended the call is also tried now and then, eight times as seldom after each refusal.
 */
export function goesOn({ services, suspended, before, waits, attempt }: ServiceWait): boolean {
  if (suspended.length === 0 || suspended.length === services) return suspended.length > 0;
  return before.every((service) => suspended.includes(service)) && attempt <= 4 * 8 ** Math.max(waits - 1, 0);
}

/** Throws SUSPENDED while the call that has this carrier should go on waiting. */
export async function checkResumed(
  carriers: Carriers,
  carrier: string,
  { child, wait: waits = 0 }: Lineage,
  context: Context,
): Promise<void> {
  const { attempt, heartbeatDetails: before = [] } = context.info;
  const suspended = child ? [] : await carriers.suspendedServices(carrier);
  if (goesOn({ services: servicesOf(carrier).length, suspended, before, waits, attempt })) {
    context.heartbeat(suspended);
    throw new RootfenceError("SUSPENDED", `the services ${JSON.stringify(suspended)} are suspended`);
  }
  if (waits === 0 || (await carriers.runsUnderFirstRoot(carrier).catch(() => false))) return;
  // Another root may hold the carrier. A new name is refused while all that do are suspended.
  await carriers.spawn(carrier, `resumed ${waits}`, "call");
}
