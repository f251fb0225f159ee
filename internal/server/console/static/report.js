// The node's report of what has stopped and what still acts, which the command line prints too.
// A certificate says only who held a carrier at its cut. This says who holds it now.

/** @import {Revocation, SharedCarrier, StopReport} from "./messages.js" */
import { call, isPassing } from "./api.js";
import { el } from "./dom.js";
import { rootLink } from "./widgets.js";

// The most epochs that one refresh asks about. The carriers of the others are shown as not known.
const MAX_SHARING = 5000;
const MAX_STOPPING = 200;

/** @type {StopReport} */
const NOTHING = { revocations: [], shared: [], partial: false, findings: [], spawnedUnder: [], next: [] };

/** The last report's shared carriers, by id. @type {Map<string, SharedCarrier>} */
let known = new Map();

/** A stopped carrier's descendants may have been born under other roots. @param {Revocation} r */
const mayGoOn = (r) => r.shared + r.rebound + r.indeterminate > 0 || Boolean(r.stop?.carrier);

/** @param {Revocation} r */
const isStopping = (r) => r.state === "cut" || r.state === "fenced" || Boolean(r.suspension);

/**
 * Asks about the epochs of which there may be something to say.
 * @param {Revocation[]} revocations @param {AbortSignal} signal
 */
export async function stopReport(revocations, signal) {
  const roots = [
    ...revocations.filter(isStopping).slice(0, MAX_STOPPING),
    ...revocations.filter(mayGoOn).slice(0, MAX_SHARING),
  ].map(({ root, epoch }) => ({ root, epoch }));
  const carrier = (revocations.length === 1 && revocations[0]?.stop?.carrier) || "";
  return remember(roots.length > 0 ? await call("Authority/GetStopReport", { roots, carrier }, signal) : NOTHING);
}

/** Makes this the report that the fates of carriers are read from. @param {StopReport} report */
export function remember(report) {
  known = new Map(report.shared.map((carrier) => [carrier.id, carrier]));
  return report;
}

/** Is for a page that can do without: nothing is then known to have stopped. @type {typeof stopReport} */
export const anyStopReport = (revocations, signal) =>
  stopReport(revocations, signal).catch((error) => {
    if (!isPassing(error)) throw error;
    known = new Map();
    return { ...NOTHING, partial: true };
  });

/** Returns the report's state of a suspended epoch, which says what may still land. @param {Revocation} r @param {StopReport} report */
export const asReported = (r, { revocations }) =>
  (r.suspension && revocations.find(({ root, epoch }) => root === r.root && epoch === r.epoch)) || r;

/** Returns the root under which the carrier can still do the most, if any is known. @param {string} id */
export const keeperOf = (id) => known.get(id)?.keeper;

/** Reports that the last report lists the carrier, and that all its roots have cut it. @param {string} id */
export const isCutEverywhere = (id) => known.has(id) && !keeperOf(id);

/** Reports that no root holds the carrier, and that no call of it may still land. @param {string} id */
export function hasStopped(id) {
  const carrier = known.get(id);
  const hasEnded = (/** @type {{state: string}} */ { state }) => state === "acknowledged" || state === "drained";
  return carrier !== undefined && !carrier.abandoned && carrier.holders.every(hasEnded);
}

/** Reports that nothing that it says of shared carriers can change. @param {StopReport} report */
export const allHaveStopped = ({ shared, partial }) => !partial && shared.every(({ id }) => hasStopped(id));

/** Names the root that a carrier was rebound to, and says what has become of it. @param {string} id @param {{reboundTo?: string, reboundToEpoch?: number}} carrier */
export function holderAndFate(id, { reboundTo: root = "", reboundToEpoch: epoch = 0 }) {
  const [holder, keeper] = [[rootLink({ root, epoch }), `, epoch ${epoch}, `], known.get(id)?.keeper];
  if (!known.has(id)) return [...holder, "and may run on there"];
  const end = hasStopped(id) ? "so it has stopped" : "but a call of it may still land";
  if (!keeper) return [...holder, `where it is revoked too, ${end}`];
  const stayed = keeper.root === root && keeper.epoch === epoch && keeper.state === "live";
  return stayed ? [...holder, "and runs on until that is revoked"] : [...holder, "and ", ...fate(keeper)];
}

/** @param {import("./messages.js").Holder} keeper */
export function fate(keeper) {
  const suspended = keeper.suspending ? "may still have a call land under " : "is suspended under ";
  const words = { live: "still acts under ", suspended }[keeper.state] ?? "may still act under ";
  return [words, rootLink(keeper), `, epoch ${keeper.epoch}`];
}

/** @param {StopReport} report */
export const nextSteps = ({ next }) =>
  next.map(({ purpose, commands }) =>
    el(
      "p",
      "step",
      `${purpose}:`,
      commands.map((line) => el("code", "command", line)),
    ),
  );
