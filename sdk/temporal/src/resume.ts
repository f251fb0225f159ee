// A wait is an activity that fails until a suspension ends. The server retries it outside the history, and it reads
// the suspensions, so waiting takes no place in a history or a manifest.
// See journal/bugs/temporal/suspended-service-terminates-wide-workflow.md.
import type { Context } from "@temporalio/activity";
import { RootfenceError } from "rootfence";
import { type Carriers, reasonAmong, servicesOf } from "./carriers.js";
import { type Lineage, watchType } from "./lineage.js";

/** Stands among the suspended services for the carrier's root. No service has this name. */
const suspendedRoot = "its root";

/** What one attempt of a wait knows about the services of its token. */
export interface ServiceWait {
  services: number;
  /** Those that are suspended now, and those that were at the last attempt of any of the call's waits. */
  suspended: string[];
  before: string[];
  /** These count the call's last waits that ended without a resume, and this wait's attempts. */
  guesses: number;
  attempt: number;
}

const allSuspended = ({ services, suspended }: ServiceWait) => services > 0 && suspended.length === services;
const sawResume = ({ suspended, before }: ServiceWait) => before.some((service) => !suspended.includes(service));

/**
 * Reports whether the call would probably be refused again. A refusal does not name its service, so while only some
 * are suspended the call is also tried now and then, eight times as seldom after each such guess.
 */
export function goesOn(wait: ServiceWait): boolean {
  return allSuspended(wait) || (wait.suspended.length > 0 && !sawResume(wait) && wait.attempt <= 4 * 8 ** wait.guesses);
}

/**
 * Returns the result of a wait that ends while services are suspended: the count of guesses and those services.
 * Without it, the next wait would miss a resume that comes before its first attempt.
 */
export function noteOf(wait: ServiceWait): string | undefined {
  return wait.suspended.length > 0 ? [sawResume(wait) ? 0 : wait.guesses + 1, ...wait.suspended].join(" ") : undefined;
}

export function readNote(note = ""): Pick<ServiceWait, "guesses" | "before"> {
  const [guesses, ...before] = note.split(" ");
  return { guesses: Number(guesses) || 0, before };
}

/** Throws SUSPENDED while the call that has this carrier should go on waiting. Returns the note for its next wait. */
export async function checkResumed(
  carriers: Carriers,
  carrier: string,
  { child, wait: waits = 0, note }: Lineage,
  context: Context,
): Promise<string | undefined> {
  const last = readNote(note);
  const { activityType, attempt, heartbeatDetails: before = last.before } = context.info;
  // Calls share a watch, so it has no note. Its timeout bounds it.
  const guesses = activityType === watchType ? Math.max(waits - 1, 0) : last.guesses;
  const suspended = child ? [] : await carriers.suspendedServices(carrier);
  const wait = { services: servicesOf(carrier).length, suspended, before, guesses, attempt };
  if (waits > 0 && !allSuspended(wait) && !(await carriers.runsUnderFirstRoot(carrier).catch(() => false))) {
    // Another root may hold the carrier. A new name is refused while all that do are suspended.
    await carriers.spawn(carrier, `resumed ${waits}`, "call").catch((error) => {
      if (suspended.length > 0 && reasonAmong(error, "SUSPENDED")) context.heartbeat([suspendedRoot]);
      throw error;
    });
  }
  if (goesOn(wait)) {
    context.heartbeat(suspended);
    throw new RootfenceError("SUSPENDED", `the services ${JSON.stringify(suspended)} are suspended`);
  }
  return noteOf(wait);
}
