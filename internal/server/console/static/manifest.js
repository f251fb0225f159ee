// Reads an epoch's carriers, with how far their stops have come, and tells a sealed carrier from an unknown one.

/** @import {Carrier, RootEpoch, State} from "./messages.js" */
import { call, hasReason } from "./api.js";
import { isFinal } from "./progress.js";

const STOPS_PER_CALL = 200;

/** @param {string} id @param {RootEpoch} epoch @param {{carriers: Carrier[], sealedThrough: number}} list */
export function isSealed(id, { root, epoch }, { carriers, sealedThrough }) {
  const [, birth, ordinal] = /^(.+)\/([1-9]\d*)$/.exec(id) ?? [];
  return birth === `${root}/${epoch}` && Number(ordinal) <= sealedThrough && !carriers.some((c) => c.id === id);
}

/** Returns the function that lists a live epoch's carriers. @param {RootEpoch} epoch @param {AbortSignal} signal */
export function manifestReader(epoch, signal) {
  /** By the stop's id. @type {Map<string | undefined, State>} */
  const states = new Map();
  const final = new Set();

  /** A restore may lack an old stop, whose state then stays unknown. @param {string[]} stops */
  async function readStates(stops) {
    try {
      const roots = stops.map((root) => ({ root, epoch: 1 }));
      for (const stop of (await call("Authority/GetStopReport", { roots }, signal)).revocations) {
        states.set(stop.root, stop.state);
        if (isFinal(stop)) final.add(stop.root);
      }
    } catch (error) {
      if (!hasReason(error, "NOT_FOUND", "FORBIDDEN")) throw error;
    }
  }

  return async () => {
    const { carriers } = await call("Authority/ListCarriers", epoch, signal);
    const open = [...new Set(carriers.flatMap(({ stop }) => (stop && !final.has(stop) ? [stop] : [])))];
    while (open.length > 0) await readStates(open.splice(0, STOPS_PER_CALL));
    return carriers.map((carrier) => ({ ...carrier, stopState: states.get(carrier.stop) }));
  };
}
