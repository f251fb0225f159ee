// One epoch of a root: its manifest while it is live, and then its revoke and its certificate.

/** @import {Activity, Carrier, Root, RootEpoch, SharedCarrier} from "./messages.js" */
/** @import {Child} from "./dom.js" */
import { activityView } from "./activity.js";
import { call, hasReason, session } from "./api.js";
import { certificateView } from "./certificate.js";
import { el, fill, refill } from "./dom.js";
import { number, time } from "./format.js";
import { address, epochParameters, readEpochs } from "./links.js";
import { isSealed, manifestReader } from "./manifest.js";
import { isFinal, progressView } from "./progress.js";
import { allHaveStopped, asReported, fate, stopReport } from "./report.js";
import { stopControls, stopNotice } from "./stop.js";
import { stateBadges } from "./survivors.js";
import { suspensionsOf, suspensionView } from "./suspend.js";
import { carrierTree } from "./tree.js";
import { onChange, watch } from "./watch.js";
import { card, facts, heading, labelChips, muted, named, notice } from "./widgets.js";

const REFRESH_MS = 1000;
const SETTLED_REFRESH_MS = 5000;
const AMENDMENTS_MS = 5000;

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function rootPage(page, signal, query) {
  const [wanted] = readEpochs(query);
  if (!wanted) throw new Error("The address names no root. Start from the list of roots.");
  const [top, evidence, steps] = [
    el("div", "stack", el("p", "loading", "Loading…")),
    el("div", "stack slot"),
    el("div", "slot"),
  ];
  const [effects, search, stopping] = [el("div", "stack slot"), el("div", "stack slot"), el("div", "slot")];
  const pause = suspensionView(signal);
  fill(page, search, top, stopping, pause.elements, effects, evidence);
  const carrier = query.get("carrier") ?? "";
  const [showActivity, progress] = [activityView(), progressView()];
  const manifest = card("Carriers");
  const showTree = carrierTree(carrier, wanted);
  const fetchEnvelope = async () => (await call("Authority/GetCertificate", wanted, signal)).envelope;
  const showCertificate = certificateView(showTree, fetchEnvelope);
  const [updateTop, updateEvidence, updateEffects] = [onChange(), onChange(), onChange()];
  /** @type {Carrier[]} */
  let carriers = [];
  const [readManifest, offerStop] = [manifestReader(wanted, signal), stopControls(stopping, carrier, signal)];

  /** Returns whether only a new epoch can still change the page. */
  const refresh = async () => {
    const newest = await call("Authority/GetRoot", { root: wanted.root, epoch: 0 }, signal);
    wanted.epoch ||= newest.epoch;
    const root = newest.epoch === wanted.epoch ? newest : await call("Authority/GetRoot", wanted, signal);
    const report = await stopReport([root.revocation], signal);
    const revocation = asReported(root.revocation, report);
    root.revocation = revocation;
    const live = revocation.state === "live";
    await pause.show(root, report);
    if (live) carriers = await readManifest();
    await updateTop([root, newest, report], () => {
      const newer = newest.epoch > root.epoch && newerEpoch(newest);
      refill(top, title(root), stopNotice(revocation), newer, el("section", "card", rootFacts(root)));
      refill(steps, !live && progress([revocation], report));
      // What matters most comes first: the revoke until it is acknowledged, and then the certificate.
      const above = revocation.state === "acknowledged" && !report.partial ? evidence : top;
      if (above.nextSibling !== steps) above.after(steps);
    });
    // An amendment that leaves its carrier indeterminate shows only in the certificate.
    const round = isFinal(revocation) && revocation.indeterminate > 0 && Math.floor(Date.now() / AMENDMENTS_MS);
    await updateEvidence(
      { ...revocation, waitingOn: revocation.waitingOn.length, holders: report.shared, round },
      async () => {
        if (live) {
          refill(manifest, el("h2", {}, "Carriers"), showTree(carriers));
          refill(evidence, manifest);
        } else {
          /** @type {import("./messages.js").Predicate} */
          const predicate = JSON.parse((await call("Authority/DescribeCertificate", wanted, signal)).predicate);
          ({ carriers } = predicate);
          refill(evidence, await showCertificate(predicate));
        }
      },
    );
    const found = carriers.some(({ id }) => id === carrier);
    const sealed =
      carrier !== "" && !found && isSealed(carrier, wanted, await call("Authority/ListCarriers", wanted, signal));
    const shared = report.shared.find(({ id }) => id === carrier);
    const runs = live && carriers.some(({ id, stop }) => id === carrier && !stop);
    offerStop(session.mayRevoke() && (runs || Boolean(shared?.keeper)));
    refill(search, carrier && carrierNotice(wanted, carrier, found, sealed), shared && sharedNotice(shared));
    const activity = live && (await activityOf(wanted, found ? carrier : "", signal));
    const all = shared ? await activityEverywhere(shared, signal) : activity;
    await updateEffects([activity, all, live && carriers, report.shared], () => {
      refill(effects, all && showActivity(all));
      if (live) refill(manifest, el("h2", {}, "Carriers"), showTree(carriers, activity || undefined));
    });
    // An amendment, or the revoke of a holder, can still change what a final certificate's page says.
    return (
      isFinal(revocation) &&
      revocation.indeterminate === 0 &&
      allHaveStopped(report) &&
      (revocation.rebound === 0 || report.shared.length > 0)
    );
  };
  await watch(page, signal, REFRESH_MS, refresh);
  await watch(page, signal, SETTLED_REFRESH_MS, () => refresh().then(() => false));
}

/**
 * An epoch that has just become final has none, nor has a carrier that was just sealed. Another issuer's may be hidden.
 * @param {RootEpoch} epoch @param {string} carrier @param {AbortSignal} signal @returns {Promise<Activity | false>}
 */
async function activityOf(epoch, carrier, signal) {
  try {
    return await call("Authority/GetActivity", { ...epoch, carrier }, signal);
  } catch (error) {
    if (hasReason(error, "INVALID", "NOT_FOUND")) return false;
    if (hasReason(error, "FORBIDDEN"))
      return { carriers: [], open: [], latest: [], unreachable: [], shared: 0, hiddenRoots: 1 };
    throw error;
  }
}

/** What a shared carrier has done under every root that still holds it. @param {SharedCarrier} carrier @param {AbortSignal} signal @returns {Promise<Activity | false>} */
async function activityEverywhere({ id, holders }, signal) {
  const answers = await Promise.all(holders.map(({ root, epoch }) => activityOf({ root, epoch }, id, signal)));
  const parts = answers.filter((part) => part !== false);
  return (
    parts.length > 0 && {
      carriers: parts.flatMap((part) => part.carriers),
      open: parts.flatMap((part) => part.open),
      latest: parts.flatMap((part) => part.latest).sort((a, b) => b.time.localeCompare(a.time)),
      unreachable: [...new Set(parts.flatMap((part) => part.unreachable))],
      shared: 0,
      hiddenRoots: parts.filter((part) => part.hiddenRoots).length,
    }
  );
}

/** @param {SharedCarrier} carrier */
const sharedNotice = ({ keeper }) =>
  keeper
    ? notice("moved", "This carrier is shared.", "It ", fate(keeper), ". It stops only when all its roots do.")
    : false;

/** @param {RootEpoch} epoch @param {string} carrier @param {boolean} found @param {boolean} sealed */
function carrierNotice(epoch, carrier, found, sealed) {
  const all = el("a", { href: address("root", epochParameters([epoch])) }, "Show every carrier");
  if (sealed)
    return notice(
      "calm",
      "This carrier has ended and is sealed:",
      named(carrier),
      ". It cannot act, and is no longer listed. ",
      all,
    );
  return found
    ? notice("calm", "One carrier is shown:", named(carrier), ". ", all)
    : notice("bad", "There is no such carrier:", named(carrier), ". ", all);
}

/** @param {Root} root */
function title(root) {
  const { state } = root.revocation;
  const earlier = address("root", epochParameters([{ root: root.root, epoch: root.epoch - 1 }]));
  return heading(
    [named(root.root), muted(`epoch ${root.epoch}`), ...stateBadges(root.revocation)],
    root.epoch > 1 && el("a", { className: "button", href: earlier }, "Previous epoch"),
    state === "live" &&
      session.mayRevoke() &&
      el("a", { className: "button", href: address("revoke", epochParameters([root])) }, "Revoke…"),
  );
}

/** @param {Root} newest */
function newerEpoch(newest) {
  const link = el("a", { href: address("root", epochParameters([newest])) }, `Open epoch ${newest.epoch}`);
  return notice(
    "calm",
    `This root was authorized again, and its newest epoch is ${newest.revocation.state}.`,
    "This page does not cover it. ",
    link,
  );
}

/** @param {Root} root */
function rootFacts({ issuer, createdAt, services, labels, revocation, expiresAt, incidentId, sealedCarriers }) {
  /** @param {string} when @param {string} who */
  const deed = (when, who) => [time(when), el("div", "muted", "by ", named(who))];
  /** @type {[string, Child | Child[]][]} */
  const entries = [
    ["Services", services.join(", ")],
    ["Labels", Object.keys(labels).length > 0 ? labelChips(labels) : muted("none")],
    ["Created", deed(createdAt, issuer)],
  ];
  if (sealedCarriers > 0) {
    entries.push([
      "Carriers",
      `${number(revocation.carriers)} listed; ${number(sealedCarriers)} more have ended and are sealed`,
    ]);
  }
  if (expiresAt) entries.push(["Expires", [time(expiresAt), el("div", "muted", "unless it is renewed")]]);
  for (const { suspendedAt, suspendedBy, reason } of suspensionsOf(revocation)) {
    entries.push(
      ["Suspended", deed(suspendedAt, suspendedBy)],
      ["Reason", reason ? named(reason) : muted("none given")],
    );
  }
  if (revocation.state !== "live") {
    entries.push(
      ["Revoked", deed(revocation.revokedAt, revocation.revokedBy)],
      ["Reason", revocation.reason ? named(revocation.reason) : muted("none given")],
    );
  }
  if (incidentId) entries.push(["Incident", el("a", { href: address("incident", [["id", incidentId]]) }, "Open it")]);
  return facts(entries);
}
