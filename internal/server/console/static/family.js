// An earlier revoke or stop can stand for a carrier's stop under one root. Most of its carriers are not that one's.

/** @import {Carrier, Revocation, StopReport} from "./messages.js" */
import { call, hasReason } from "./api.js";
import { hasStopped } from "./report.js";

/** A carrier whose line leaves the manifest may descend from any. @param {Carrier[]} carriers @param {string} named */
function familyOf(carriers, named) {
  const parents = new Map(carriers.map(({ id, parent }) => [id, parent]));
  const inFamily = new Map([
    [named, true],
    ["", false],
  ]);
  return carriers.filter(({ id }) => {
    const line = [];
    let at = id;
    for (; !inFamily.has(at) && parents.has(at); at = parents.get(at) ?? "") line.push(at);
    const descends = inFamily.get(at) ?? true;
    for (const member of line) inFamily.set(member, descends);
    return descends;
  });
}

/** @param {Revocation} cut @param {Carrier[]} family @returns {Revocation} */
function narrowed(cut, family) {
  const survivors = family
    .filter(({ id, bucket }) => bucket === "indeterminate" || (bucket === "rebound" && !hasStopped(id)))
    .map(({ id, name, bucket = "", why = "", reboundTo = "", reboundToEpoch = 0 }) => ({
      carrier: id,
      name,
      bucket,
      why,
      reboundTo,
      reboundToEpoch,
    }));
  const rebound = survivors.filter(({ bucket }) => bucket === "rebound").length;
  return { ...cut, survivors, rebound, indeterminate: survivors.length - rebound };
}

/**
 * Returns the function that leaves in a stop's report only the survivors that may descend from the named carrier.
 * @param {string} named @param {AbortSignal} signal
 */
export function familyReporter(named, signal) {
  /** By the cut and its count of indeterminate carriers, which an amendment lowers. @type {Map<string, Carrier[]>} */
  const manifests = new Map();

  /** It gives nothing for a cut that needs no narrowing, or whose certificate cannot be read now. @param {Revocation} cut */
  async function manifestOf({ root, epoch, state, stop, rebound, indeterminate }) {
    const hasEnded = state === "acknowledged" || state === "forced";
    if (!hasEnded || stop?.carrier === named || rebound + indeterminate === 0) return undefined;
    const key = JSON.stringify([root, epoch, indeterminate]);
    try {
      if (!manifests.has(key)) {
        const { predicate } = await call("Authority/DescribeCertificate", { root, epoch }, signal);
        manifests.set(key, JSON.parse(predicate).carriers);
      }
    } catch (error) {
      if (!hasReason(error, "UNAVAILABLE")) throw error;
    }
    return manifests.get(key);
  }

  return async (/** @type {StopReport} */ report) => {
    const [revocations, strangers] = [[...report.revocations], new Set()];
    for (const [i, cut] of report.revocations.entries()) {
      const carriers = await manifestOf(cut);
      if (!carriers) continue;
      const family = new Set(familyOf(carriers, named));
      revocations[i] = narrowed(cut, [...family]);
      for (const carrier of carriers) if (!family.has(carrier)) strangers.add(carrier.id);
    }
    return { ...report, revocations, shared: report.shared.filter(({ id }) => !strangers.has(id)) };
  };
}
