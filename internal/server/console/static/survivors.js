// What a revoke has not stopped, and the commands that deal with it.

/** @import {Revocation, Survivor, Wait} from "./messages.js" */
import { el } from "./dom.js";
import { count, number } from "./format.js";
import { holderAndFate } from "./holders.js";
import { badge, muted, named, notice, status } from "./widgets.js";

const NAMED_SURVIVORS = 20;
const COMMANDS_PER_STEP = 3;

/** @param {Revocation[]} revocations @param {"rebound" | "indeterminate" | "openPermits" | "shared"} field */
export const total = (revocations, field) => revocations.reduce((sum, r) => sum + r[field], 0);

/** An epoch's state, and what its revoke has not stopped. @param {Revocation} revocation */
export const stateBadges = ({ state, unconfirmed, suspension, rebound, indeterminate, openPermits, observed }) => [
  unconfirmed || suspension ? badge("caution", suspension ? "suspended" : "unconfirmed") : status(state),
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

/** @param {Survivor} survivor */
const survivorLine = ({ name, carrier, why, reboundTo, reboundToEpoch }) =>
  el(
    "div",
    {},
    named(name),
    " ",
    muted("(", named(carrier), ")"),
    why && ` is indeterminate: ${why}.`,
    reboundTo && [
      why ? " It was rebound to " : " was rebound to ",
      ...holderAndFate({ reboundTo, reboundToEpoch }),
      ".",
    ],
  );

/** @param {Revocation[]} revocations */
export function survivorNotice(revocations) {
  const [rebound, indeterminate] = [total(revocations, "rebound"), total(revocations, "indeterminate")];
  if (rebound + indeterminate === 0) return false;
  const counts = [
    rebound > 0 && count(rebound, "rebound carrier"),
    indeterminate > 0 && count(indeterminate, "indeterminate carrier"),
  ];
  const shown = revocations.flatMap((r) => r.survivors).slice(0, NAMED_SURVIVORS);
  const unnamed = rebound + indeterminate - shown.length;
  return notice(
    indeterminate > 0 ? "bad" : "moved",
    `This revoke leaves ${counts.filter(Boolean).join(" and ")}.`,
    shown.map(survivorLine),
    unnamed > 0 && muted(`and ${number(unnamed)} more, which the certificates name`),
  );
}

/** @param {Revocation[]} unconfirmed */
export const unconfirmedNotice = (unconfirmed) =>
  unconfirmed.length > 0 &&
  notice(
    "caution",
    `${count(unconfirmed.length, "root")} cut, and perhaps acknowledged already.`,
    "The authority has a new leader, which cannot confirm that until the services answer it. An acknowledgement stands.",
    nextSteps(unconfirmed.flatMap((r) => r.waitingOn)),
  );

/** Says what is already fenced, what may still land, and what to run. @param {Revocation[]} pending */
export function pendingNotice(pending) {
  if (pending.length === 0) return false;
  const waits = pending.flatMap((r) => r.waitingOn);
  const unfenced = [...new Set(waits.filter(({ step }) => step === "fence").map(({ service }) => service))].sort();
  const fenced = [...new Set(pending.flatMap((r) => r.fencedServices))].filter((s) => !unfenced.includes(s)).sort();
  const [calls, shared] = [total(pending, "openPermits"), total(pending, "shared")];
  const start = fenced.length > 0 ? `Fenced at ${fenced.join(", ")}` : "Cut";
  const stage = unfenced.length > 0 ? `${start}, but effects may still land at ${unfenced.join(", ")}` : "Fenced";
  return notice(
    "waiting",
    `${stage}${calls > 0 ? `, with ${count(calls, "call")} that may still land` : ""}.`,
    shared > 0 && `${count(shared, "shared carrier")} may go on under another root.`,
    nextSteps(waits),
  );
}

/** @param {string} text */
const shellQuote = (text) => (/^[\w./:-][\w./:=-]*$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

/** @param {Wait} wait */
function declareCommand({ service, wouldEnd }) {
  const flag = wouldEnd === "finished-within" ? "--finished-within DURATION" : shellQuote(`--${wouldEnd}`);
  return `rootfence service declare ${flag} ${shellQuote(service)}`;
}

/** @param {Wait} wait */
const followCommand = ({ service }) =>
  `rootfence service set --job-url URL --job-field FIELD --job-committed STATUS ${shellQuote(service)}`;

/** @param {Wait[]} waits */
function nextSteps(waits) {
  const permits = waits.filter(({ step }) => step === "permit");
  /** @param {string} command */
  const forEachPermit = (command) => permits.map(({ attemptId }) => `${command} ${shellQuote(attemptId)}`);
  /** @type {[purpose: string, commands: string[]][]} */
  const steps = [
    [
      "If a proxy's API answers 202 for a job, have later calls followed to their end " +
        "(do not declare that 202 final; settle the calls that are open now):",
      permits.filter(({ wouldEnd }) => wouldEnd === "final-status=202").map(followCommand),
    ],
    ["To see which nodes must come back:", permits.length < waits.length ? ["rootfence status"] : []],
    [
      "To see the other revokes, under which a shared carrier may have a call open:",
      waits.some(({ step }) => step === "release") ? ["rootfence root list --state cut,fenced"] : [],
    ],
    [
      "If the service's owner vouches for it, a key with the role operator can end such calls, now and later:",
      permits.filter(({ wouldEnd }) => wouldEnd).map(declareCommand),
    ],
    [
      "Once the upstream shows a call's OUTCOME (committed, failed, or unknown --upstream-finished):",
      forEachPermit("rootfence permit settle --outcome OUTCOME --note TEXT"),
    ],
    [
      "If nobody can tell (that revoke is then forced, never acknowledged):",
      forEachPermit("rootfence permit abandon --note TEXT"),
    ],
    ["To see the other calls:", permits.length > COMMANDS_PER_STEP ? ["rootfence permit list --due"] : []],
  ];
  return steps.map(([purpose, commands]) => {
    const shown = [...new Set(commands)].slice(0, COMMANDS_PER_STEP).map((line) => el("code", "command", line));
    return shown.length > 0 && el("p", "step", purpose, shown);
  });
}
