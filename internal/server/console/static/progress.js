// How far the revoke of one epoch, or of many, has come: as a whole, and at each service.

/** @import {Revocation, State, StopReport, Wait} from "./messages.js" */
/** @import {Tone} from "./widgets.js" */
import { el } from "./dom.js";
import { number } from "./format.js";
import {
  beyondNotice,
  countCuts,
  observedNotice,
  partsNotice,
  pendingNotice,
  stateBadges,
  survivorsView,
  unconfirmedNotice,
} from "./survivors.js";
import { badge, card, listing, mark, muted, named, notice, rootLink, row, table } from "./widgets.js";

const NAMED_WAITS = 3;
const FIRST_ROWS = 20;

/** @type {{name: string, meaning: string, reachedIn: State[]}[]} */
const STEPS = [
  {
    name: "Cut",
    meaning: "The authority is withdrawn for good.",
    reachedIn: ["cut", "fenced", "drained", "acknowledged", "forced"],
  },
  {
    name: "Fenced",
    meaning: "Every service refuses new effects.",
    reachedIn: ["fenced", "drained", "acknowledged", "forced"],
  },
  { name: "Acknowledged", meaning: "No effect is under way on this authority.", reachedIn: ["acknowledged"] },
];

/** @param {Revocation} revocation */
export const isFinal = ({ state }) => state === "acknowledged" || state === "forced";

/** Returns the function that shows a revoke, and keeps the reader's place in its survivors. */
export function progressView() {
  const showSurvivors = survivorsView();
  return (/** @type {Revocation[]} */ revocations, /** @type {StopReport} */ report) =>
    progress(revocations, report, showSurvivors(revocations, report));
}

/** @param {Revocation[]} revocations @param {StopReport} report @param {HTMLElement[]} survivors */
function progress(revocations, report, survivors) {
  const forced = revocations.filter(({ state }) => state === "forced");
  const services = [...new Set(revocations.flatMap((r) => r.services))].sort();
  const releases = revocations.flatMap((r) => r.waitingOn).filter(({ step }) => step === "release");
  return card(
    "Revoke",
    beyondNotice(report),
    el(
      "ol",
      "steps",
      STEPS.map((step) => stepItem(step, revocations)),
    ),
    survivors,
    observedNotice([...new Set(revocations.flatMap((r) => r.observed))].sort()),
    pendingNotice(
      revocations.filter((r) => r.state !== "live" && !isFinal(r) && !r.unconfirmed && !r.drained),
      report,
    ),
    partsNotice(revocations.filter(({ state }) => state === "drained")),
    unconfirmedNotice(
      revocations.filter((r) => r.unconfirmed && !r.drained),
      report,
    ),
    forced.length > 0 &&
      notice(
        "bad",
        `${countCuts(forced)} forced, and never to be acknowledged.`,
        revocations.some(({ incomplete }) => incomplete)
          ? "The cluster was lost and restored, so the last effects are unknown."
          : forced.every(({ drained }) => drained)
            ? "A call may still land under another root of the carrier."
            : "An operator abandoned a permit, and its effect may still land.",
      ),
    releases.length > 0 && notice("waiting", "Waiting for shared carriers to be released:", someWaits(releases)),
    services.length > 0 &&
      table(
        ["Service", "Fence", "Open permits", "Waiting for"],
        services.map((service) => serviceRow(service, revocations)),
      ),
  );
}

/** @param {(typeof STEPS)[number]} step @param {Revocation[]} revocations */
function stepItem({ name, meaning, reachedIn }, revocations) {
  const reached = revocations.filter(({ state }) => reachedIn.includes(state)).length;
  const done = reached === revocations.length;
  const ended = revocations.every(isFinal);
  /** @type {Tone} */
  const tone = done ? "good" : ended ? "bad" : "waiting";
  const word = done ? "done" : ended ? "never" : revocations.some((r) => r.unconfirmed) ? "not known" : "not yet";
  const extent = revocations.length === 1 ? word : `${number(reached)} of ${number(revocations.length)}`;
  const bar = el("progress", { max: revocations.length, value: reached, ariaLabel: name });
  return el(
    "li",
    tone,
    el("div", {}, mark(tone), el("strong", {}, name), " ", muted(extent)),
    bar,
    done && muted(meaning),
  );
}

/** @param {string} service @param {Revocation[]} revocations */
function serviceRow(service, revocations) {
  const reaching = revocations.filter((r) => r.services.includes(service));
  /** @param {string} step */
  const waitingAt = (step) =>
    reaching.filter((r) => r.waitingOn.some((w) => w.service === service && w.step === step)).length;
  const unfenced = waitingAt("fence") + reaching.filter(({ state }) => state === "live").length;
  const draining = waitingAt("permit");
  /** @param {number} roots */
  const extent = (roots) => (revocations.length === 1 ? "" : ` for ${number(roots)} of ${countCuts(reaching)}`);
  const lacking = reaching.some((r) => r.unconfirmed) ? "not confirmed" : "not fenced";
  const fence = unfenced > 0 ? badge("waiting", `${lacking}${extent(unfenced)}`) : badge("good", "fenced");
  // A partition names its open permits only once it is fenced.
  const settled = unfenced > 0 ? muted("not known yet") : badge("good", "none");
  const permits = draining > 0 ? badge("waiting", `open${extent(draining)}`) : settled;
  return row(
    service,
    fence,
    permits,
    someWaits(reaching.flatMap((r) => r.waitingOn).filter((w) => w.service === service)),
  );
}

/** @param {Wait[]} waits */
function someWaits(waits) {
  const distinct = [...new Set(waits.map(spellWait))];
  return [
    ...distinct.slice(0, NAMED_WAITS).map((wait) => el("div", {}, named(wait))),
    distinct.length > NAMED_WAITS && muted("and more"),
  ];
}

/** @param {Wait} wait */
function spellWait({ step, group, carrier, attemptId, operation, holderState }) {
  if (step === "fence") return `the partition ${group}`;
  if (step !== "permit") return `${carrier}, at ${group}`;
  const parts = [`attempt ${attemptId} of ${carrier}`, operation, holderState && `its holder is ${holderState}`];
  return parts.filter(Boolean).join("; ");
}

/** @param {Revocation} r */
const isClean = (r) => r.state === "acknowledged" && r.rebound + r.indeterminate + r.observed.length === 0;

/** @param {Revocation} r */
const revocationRow = (r) =>
  row(rootLink(r), String(r.epoch), stateBadges(r), number(r.carriers), r.services.join(", "));

/** @param {Revocation[]} revocations */
export const uncleanFirst = (revocations) => revocations.toSorted((a, b) => Number(isClean(a)) - Number(isClean(b)));

export const rootsListing = () =>
  listing(["Root", "Epoch", "State", "Carriers", "Services"], revocationRow, FIRST_ROWS);
