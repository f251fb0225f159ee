// What has become of the roots that carriers were rebound to. A certificate says only who held a carrier at its cut.

/** @import {Revocation} from "./messages.js" */
import { call, isPassing } from "./api.js";
import { rootLink } from "./widgets.js";

/** @typedef {{reboundTo?: string, reboundToEpoch?: number}} Held */

// The most roots that one refresh asks about. The others are shown as not known.
const MAX_HOLDERS = 100;

/** @type {Map<string, Revocation>} */
const known = new Map();

/** @param {Held} carrier */
const keyOf = ({ reboundTo, reboundToEpoch }) => `${reboundTo}/${reboundToEpoch}`;

/**
 * Asks about each carrier's holder that is not acknowledged yet, and returns the holders' states.
 * @param {Held[]} carriers @param {AbortSignal} signal
 */
export async function learnHolders(carriers, signal) {
  const holders = [...new Map(carriers.filter((c) => c.reboundTo).map((c) => [keyOf(c), c]))].slice(0, MAX_HOLDERS);
  const asked = holders.map(async ([key, { reboundTo: root = "", reboundToEpoch: epoch = 0 }]) => {
    try {
      if (known.get(key)?.state !== "acknowledged")
        known.set(key, await call("Authority/GetRevocation", { root, epoch }, signal));
    } catch (error) {
      if (!isPassing(error)) throw error;
      known.delete(key);
    }
    return known.get(key)?.state;
  });
  return Promise.all(asked);
}

/** Reports that the holder is acknowledged, and passed no carrier on. @param {Held} carrier */
export function hasStopped(carrier) {
  const holder = known.get(keyOf(carrier));
  return holder?.state === "acknowledged" && holder.rebound + holder.indeterminate === 0;
}

/** Names a carrier's holder, and says whether it runs on there. @param {Held} carrier */
export function holderAndFate(carrier) {
  const { reboundTo: root = "", reboundToEpoch: epoch = 0 } = carrier;
  return [rootLink({ root, epoch }), `, epoch ${epoch}, ${fate(carrier)}`];
}

/** @param {Held} carrier */
function fate(carrier) {
  if (hasStopped(carrier)) return "which is revoked too, so it has stopped";
  switch (known.get(keyOf(carrier))?.state) {
    case undefined:
      return "and may run on there";
    case "live":
      return "and runs on until that is revoked";
    case "cut":
    case "fenced":
      return "which is being revoked too";
    default:
      return "which is revoked too: that certificate says what became of it";
  }
}
