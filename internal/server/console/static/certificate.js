// Shows what a certificate says. It checks nothing: a page that came from the cluster cannot vouch for the cluster.

/** @import {Amendment, Carrier, Ground, Predicate} from "./messages.js" */
import { el, refill } from "./dom.js";
import { download, fromBase64 } from "./download.js";
import { count, number, time } from "./format.js";
import { hasStopped, keeperOf } from "./report.js";
import { observedNotice } from "./survivors.js";
import { outcome } from "./tree.js";
import { button, card, failure, listing, muted, named, notice, row, TONES } from "./widgets.js";

const FIRST_ROWS = 5;

const VERDICTS = {
  quiescent: ["Quiescent.", "Nothing can act under this epoch again, and every effect is accounted for."],
  "not-fully-fenced": ["Not fully fenced.", "Nothing can act with this epoch's tokens again."],
  part: ["Only a part.", "It covers one root of a carrier that has had several. Its incident's bundle has the whole."],
  pending: ["Provisional.", "The revoke has not finished. Later versions change only the indeterminate carriers."],
  indeterminate: ["Indeterminate.", "The certificate is final, and it is not known whether some effects happened."],
};

const STOP_VERDICTS = {
  ...VERDICTS,
  quiescent: ["Quiescent.", "These carriers cannot act under that epoch again, and their effects are accounted for."],
  "not-fully-fenced": ["Not fully fenced.", "These carriers' tokens cannot act under that epoch again."],
};

/** An indeterminate carrier may go on under another root too. @param {Carrier} carrier */
const isRebound = ({ id, bucket }) => bucket === "rebound" || (bucket === "indeterminate" && Boolean(keeperOf(id)));

/** Its carriers may be packed. @param {string} envelope @returns {Omit<Predicate, "carriers">} */
function predicateOf(envelope) {
  const bytes = fromBase64(JSON.parse(envelope).payload);
  return JSON.parse(new TextDecoder().decode(bytes)).predicate;
}

/** The name is safe to paste into a shell, and is no other root's. @param {Omit<Predicate, "carriers">} predicate */
async function fileName({ root, epoch, final }) {
  let stem = root.replace(/^-|[^A-Za-z0-9-]/gu, "_");
  if (stem !== root) {
    const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(root));
    stem += `-${new DataView(digest).getBigUint64(0).toString(16).padStart(16, "0")}`;
  }
  return `${stem}.${epoch}${final ? "" : ".provisional"}.dsse.json`;
}

/** Saves the newest version, which may have come since the last refresh. @param {() => Promise<string>} fetchEnvelope @param {HTMLElement} problem */
async function save(fetchEnvelope, problem) {
  try {
    const envelope = await fetchEnvelope();
    download(envelope, "application/json", await fileName(predicateOf(envelope)));
    refill(problem);
  } catch (error) {
    refill(problem, failure("Nothing was saved.", error));
  }
}

/** @param {Predicate} predicate @param {string} name @param {() => void} onDownload */
function summary(predicate, name, onDownload) {
  const [verdict = "", meaning] = (predicate.stop ? STOP_VERDICTS : VERDICTS)[predicate.verdict];
  const rebound = predicate.carriers.filter((carrier) => isRebound(carrier) && !hasStopped(carrier.id)).length;
  const { amendments = [], revision } = predicate;
  const effects = predicate.incomplete
    ? "whose effects it does not count, since its cluster was lost"
    : `${count(predicate.counts.effects, "known effect")} before the cut`;
  const sealed = predicate.counts.sealed ? ` and ${number(predicate.counts.sealed)} sealed` : "";
  const totals = ` ${count(predicate.carriers.length, "carrier")}${sealed}, ${effects}.`;
  const howToVerify = el(
    "p",
    {},
    el("strong", {}, "This page does not verify the certificate."),
    " Download it, and check it offline with a trust file from a source that you trust:",
    el("code", "command", `rootfence verify ${name} --trust trust.json`),
  );
  return card(
    "Certificate",
    notice(TONES[predicate.verdict], verdict, meaning, totals),
    observedNotice(predicate.observed ?? []),
    amendments.length > 0 &&
      notice(
        "caution",
        `Amended: this is revision ${revision}.`,
        `It takes a person's word for ${count(amendments.length, "outcome")} that the first certificate calls unknown.`,
      ),
    rebound > 0 && notice("moved", `${count(rebound, "rebound carrier")} may still act under another root.`),
    el("div", "verify", howToVerify, button("Download", onDownload, "primary")),
  );
}

/** @param {Carrier} carrier */
const exceptionRow = (carrier) =>
  row([named(carrier.name), " ", muted(carrier.kind)], el("code", {}, named(carrier.id)), outcome(carrier));

/** @param {Amendment} amendment */
const amendmentRow = ({ amendedBy, note, amendedAt, outcome, service, carrier }) =>
  row(
    [named(amendedBy), ": ", named(note)],
    `unknown, now ${outcome}`,
    service,
    el("code", {}, named(carrier)),
    time(amendedAt),
  );

/** @param {Ground} ground */
const groundRow = ({ service, outcome, count: rows, declaration = "", carrier = "", settledBy, note = "" }) =>
  row(
    settledBy ? [named(settledBy), ": ", note ? named(note) : muted("more notes are in the audit log")] : declaration,
    `${number(rows)} ${outcome}`,
    service,
    carrier && el("code", {}, named(carrier)),
  );

/**
 * Returns the function that shows a version of one epoch's certificate, and keeps the reader's place between versions.
 * @param {ReturnType<typeof import("./tree.js").carrierTree>} showTree @param {() => Promise<string>} fetchEnvelope
 */
export function certificateView(showTree, fetchEnvelope) {
  const problem = el("div", "slot");
  refill(problem);
  const exceptions = [
    { bucket: "indeterminate", title: "Not known", show: listing(["Carrier", "Id", "Why"], exceptionRow, FIRST_ROWS) },
    {
      bucket: "rebound",
      title: "Not stopped by this revoke",
      show: listing(["Carrier", "Id", "Held by"], exceptionRow, FIRST_ROWS),
    },
  ];
  const showGrounds = listing(["Stands on", "Outcome", "Service", "Carrier"], groundRow, FIRST_ROWS);
  const showAmendments = listing(["Amended by", "Outcome", "Service", "Carrier", "When"], amendmentRow, FIRST_ROWS);
  return async (/** @type {Predicate} */ predicate) => {
    const cards = exceptions.flatMap(({ bucket, title, show }) => {
      const carriers = predicate.carriers.filter((c) => (bucket === "rebound" ? isRebound(c) : c.bucket === bucket));
      return carriers.length > 0
        ? card(`${title}: ${count(carriers.length, `${bucket} carrier`)}`, show(carriers))
        : [];
    });
    const { grounds = [], amendments = [] } = predicate;
    const amended = new Set(amendments.map(({ carrier }) => carrier));
    const asSettled = amendments.length > 0 ? ", as settled before the amendments" : "";
    return [
      summary(predicate, await fileName(predicate), () => save(fetchEnvelope, problem)),
      problem,
      ...cards,
      amendments.length > 0 && card("Amendments", showAmendments(amendments)),
      grounds.length > 0 && card(`On a person's word, or a declaration${asSettled}`, showGrounds(grounds)),
      card("Delegation tree", showTree(predicate.carriers.map((c) => ({ ...c, amended: amended.has(c.id) })))),
    ];
  };
}
