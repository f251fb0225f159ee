// What a revoke has not stopped, and the commands that deal with it.

/** @import {Child} from "./dom.js" */
/** @import {Revocation, StopReport, Survivor} from "./messages.js" */
import { el } from "./dom.js";
import { count, number } from "./format.js";
import { fate, holderAndFate, nextSteps } from "./report.js";
import { badge, listing, muted, named, notice, rootLink, row, status } from "./widgets.js";

const FIRST_ROWS = 20;

/** @param {Revocation[]} revocations @param {"rebound" | "indeterminate" | "openPermits" | "shared"} field */
export const total = (revocations, field) => revocations.reduce((sum, r) => sum + r[field], 0);

/** As in "1 root and 2 stops". The root of a stop may well be live. @param {Revocation[]} revocations */
export function countCuts(revocations) {
  const kinds = Map.groupBy(revocations, ({ stop }) => (stop ? (stop.carrier ? "stop" : "seal") : "root"));
  return Array.from(kinds, ([kind, cuts]) => count(cuts.length, kind)).join(" and ");
}

/** A carrier that several of the epochs name counts once. @param {Revocation[]} revocations @param {"rebound" | "indeterminate"} bucket */
function survivors(revocations, bucket) {
  const ids = revocations.flatMap((r) => r.survivors.filter((s) => s.bucket === bucket).map((s) => s.carrier));
  return total(revocations, bucket) - ids.length + new Set(ids).size;
}

/**
 * An epoch names only its first survivors, so one of the rest that another epoch shares counts twice.
 * @param {Revocation[]} revocations @param {StopReport} report
 */
const mayCountTwice = (revocations, report) =>
  revocations.filter((r) => r.survivors.length > 0).length > 1 &&
  revocations.some((r) => r.survivors.length < r.rebound + r.indeterminate) &&
  (report.partial || report.shared.some((carrier) => carrier.listedBy.length > 1));

/** An epoch's state, and what its revoke has not stopped. @param {Revocation} revocation */
export const stateBadges = ({
  state,
  unconfirmed,
  suspension,
  rebound,
  indeterminate,
  openPermits,
  observed,
  shared,
  stop,
}) => [
  unconfirmed || suspension ? badge("caution", suspension ? "suspended" : "unconfirmed") : status(state),
  Boolean(suspension) &&
    suspension?.state !== "acknowledged" &&
    openPermits === 0 &&
    badge("waiting", "effects may still land"),
  Boolean(suspension) && shared > 0 && badge("moved", `${number(shared)} shared`),
  Boolean(stop) && badge("calm", stop?.part ? "part of a stop" : stop?.carrier ? "stop of one carrier" : "seal"),
  openPermits > 0 && badge("waiting", `${count(openPermits, "call")} may still land`),
  rebound > 0 && badge("moved", `${number(rebound)} rebound`),
  indeterminate > 0 && badge("bad", `${number(indeterminate)} indeterminate`),
  observed.length > 0 && badge("caution", "not fully fenced"),
];

/** @param {string[]} services */
export const observedNotice = (services) =>
  services.length > 0 &&
  notice(
    "caution",
    `Observed: ${services.join(", ")}.`,
    "Requests without a token could pass there. No revoke stops them, and no certificate counts them.",
  );

/** @param {string} name @param {string} id */
const carrierName = (name, id) => [named(name), " ", muted("(", named(id), ")")];

/** @param {Survivor} survivor @returns {Child[]} */
const survivorLine = (survivor) => [
  ...carrierName(survivor.name, survivor.carrier),
  survivor.why && ` is indeterminate: ${survivor.why}.`,
  ...(survivor.reboundTo
    ? [survivor.why ? " It was rebound to " : " was rebound to ", ...holderAndFate(survivor.carrier, survivor), "."]
    : []),
];

/** Names every carrier that goes on, and leads to the certificates for the rest. @param {Revocation[]} revocations @param {StopReport} report */
function survivorLines(revocations, { shared }) {
  const listed = Map.groupBy(
    shared.flatMap((carrier) => carrier.listedBy.map(({ root, epoch }) => ({ key: `${root}/${epoch}`, carrier }))),
    ({ key }) => key,
  );
  return revocations
    .filter((r) => r.rebound + r.indeterminate > 0)
    .flatMap((r) => {
      const going = (listed.get(`${r.root}/${r.epoch}`) ?? []).flatMap(({ carrier: { id, name, keeper } }) =>
        keeper && !r.survivors.some(({ carrier }) => carrier === id)
          ? [[...carrierName(name, id), " ", ...fate(keeper), "."]]
          : [],
      );
      const rest = r.rebound + r.indeterminate - r.survivors.length - going.length;
      const more = rest > 0 ? [[`${number(rest)} more are in the certificate of `, rootLink(r), "."]] : [];
      return [...r.survivors.map(survivorLine), ...going, ...more];
    });
}

/** Returns the function that shows the rebound and indeterminate carriers of some epochs. */
export function survivorsView() {
  const showLines = listing(["Not stopped, or not known"], (/** @type {Child[]} */ line) => row(line), FIRST_ROWS);
  return (/** @type {Revocation[]} */ revocations, /** @type {StopReport} */ report) => {
    const [rebound, indeterminate] = [survivors(revocations, "rebound"), survivors(revocations, "indeterminate")];
    if (rebound + indeterminate === 0) return [];
    const counts = [
      rebound > 0 && count(rebound, "rebound carrier"),
      indeterminate > 0 && count(indeterminate, "indeterminate carrier"),
    ];
    const bound = mayCountTwice(revocations, report) ? "at most " : "";
    const title = `This revoke leaves ${bound}${counts.filter(Boolean).join(" and ")}.`;
    const lines = showLines(survivorLines(revocations, report));
    lines.classList.add("lines");
    return [notice(indeterminate > 0 ? "bad" : "moved", title), lines];
  };
}

/** Keeps a report that could not follow every carrier from passing for one that did. @param {StopReport} report */
export const beyondNotice = ({ partial, spawnedUnder }) =>
  partial &&
  notice(
    "bad",
    "More may still act.",
    "The cluster cannot say where every shared carrier and every descendant is now.",
    spawnedUnder.length > 0 && " Look for children that were born under these roots, and revoke them by their own ids:",
    spawnedUnder.slice(0, FIRST_ROWS).map((epoch) => el("div", {}, rootLink(epoch), `, epoch ${epoch.epoch}`)),
    spawnedUnder.length > FIRST_ROWS && muted(`and ${number(spawnedUnder.length - FIRST_ROWS)} more`),
  );

/** @param {Revocation[]} drained the parts that wait for the rest of their stops */
export const partsNotice = (drained) =>
  drained.length > 0 &&
  notice(
    "waiting",
    "Effects may still land under another root.",
    "A stop is acknowledged only once it has ended under every root of its carrier. Still waiting for: ",
    named([...new Set(drained.map(({ stop }) => stop?.carrier))].slice(0, FIRST_ROWS).join(", ")),
  );

/** @param {Revocation[]} unconfirmed @param {StopReport} report */
export const unconfirmedNotice = (unconfirmed, report) =>
  unconfirmed.length > 0 &&
  notice(
    "caution",
    `${countCuts(unconfirmed)} cut, and perhaps acknowledged already.`,
    "The authority has a new leader, which cannot confirm that until the services answer it. An acknowledgement stands.",
    nextSteps(report),
  );

/** A whole report shows which shared carriers all their roots have cut. @param {Revocation[]} pending @param {StopReport} report */
function mayGoOn(pending, { revocations, shared, partial }) {
  const reported = new Set(revocations.map((r) => `${r.root}/${r.epoch}`));
  const isWhole = !partial && pending.every((r) => r.shared === 0 || reported.has(`${r.root}/${r.epoch}`));
  return Math.min(total(pending, "shared"), isWhole ? shared.filter(({ keeper }) => keeper).length : Infinity);
}

/** Says what is already fenced, what may still land, and what to run. @param {Revocation[]} pending @param {StopReport} report */
export function pendingNotice(pending, report) {
  if (pending.length === 0) return false;
  const waits = pending.flatMap((r) => r.waitingOn);
  const unfenced = [...new Set(waits.filter(({ step }) => step === "fence").map(({ service }) => service))].sort();
  const fenced = [...new Set(pending.flatMap((r) => r.fencedServices))].filter((s) => !unfenced.includes(s)).sort();
  const [calls, shared] = [total(pending, "openPermits"), mayGoOn(pending, report)];
  const start = fenced.length > 0 ? `Fenced at ${fenced.join(", ")}` : "Cut";
  const stage = unfenced.length > 0 ? `${start}, but effects may still land at ${unfenced.join(", ")}` : "Fenced";
  return notice(
    "waiting",
    `${stage}${calls > 0 ? `, with ${count(calls, "call")} that may still land` : ""}.`,
    shared > 0 && `${count(shared, "shared carrier")} may go on under another root.`,
    nextSteps(report),
  );
}
