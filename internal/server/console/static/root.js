// One epoch of a root: its manifest while it is live, and then its revoke and its certificate.

/** @import {Root} from "./messages.js" */
/** @import {Child} from "./dom.js" */
import { call } from "./api.js";
import { certificateView } from "./certificate.js";
import { el, fill } from "./dom.js";
import { time } from "./format.js";
import { address, epochParameters, readEpochs } from "./links.js";
import { isFinal, progress } from "./progress.js";
import { carrierTree } from "./tree.js";
import { onChange, watch } from "./watch.js";
import { card, facts, heading, labelChips, muted, named, notice, status } from "./widgets.js";

const REFRESH_MS = 1000;

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function rootPage(page, signal, query) {
  const [wanted] = readEpochs(query);
  if (!wanted) throw new Error("The address names no root. Start from the list of roots.");
  const [top, evidence, steps] = [
    el("div", "stack", el("p", "loading", "Loading…")),
    el("div", "stack slot"),
    el("div", "slot"),
  ];
  fill(page, top, evidence);
  const showTree = carrierTree();
  const showCertificate = certificateView(showTree);
  const [updateTop, updateEvidence] = [onChange(), onChange()];

  await watch(page, signal, REFRESH_MS, async () => {
    const newest = await call("Authority/GetRoot", { root: wanted.root, epoch: 0 }, signal);
    wanted.epoch ||= newest.epoch;
    const root = newest.epoch === wanted.epoch ? newest : await call("Authority/GetRoot", wanted, signal);
    const { revocation } = root;
    const live = revocation.state === "live";
    await updateTop([root, newest], () => {
      fill(top, title(root), newest.epoch > root.epoch && newerEpoch(newest), el("section", "card", rootFacts(root)));
      fill(steps, !live && progress([revocation]));
      // What matters most comes first: the revoke until it is acknowledged, and then the certificate.
      (revocation.state === "acknowledged" ? evidence : top).after(steps);
    });
    await updateEvidence(revocation, async () => {
      if (live)
        fill(evidence, card("Carriers", showTree((await call("Authority/ListCarriers", wanted, signal)).carriers)));
      else fill(evidence, showCertificate((await call("Authority/GetCertificate", wanted, signal)).envelope));
    });
    return isFinal(revocation);
  });
}

/** @param {Root} root */
function title(root) {
  const { state } = root.revocation;
  const earlier = address("root", epochParameters([{ root: root.root, epoch: root.epoch - 1 }]));
  return heading(
    [named(root.root), muted(`epoch ${root.epoch}`), status(state)],
    root.epoch > 1 && el("a", { className: "button", href: earlier }, "Previous epoch"),
    state === "live" && el("a", { className: "button", href: address("revoke", epochParameters([root])) }, "Revoke…"),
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
function rootFacts({ issuer, createdAt, services, labels, revocation }) {
  /** @param {string} when @param {string} who */
  const deed = (when, who) => [time(when), el("div", "muted", "by ", named(who))];
  /** @type {[string, Child | Child[]][]} */
  const entries = [
    ["Services", services.join(", ")],
    ["Labels", Object.keys(labels).length > 0 ? labelChips(labels) : muted("none")],
    ["Created", deed(createdAt, issuer)],
  ];
  if (revocation.state !== "live") {
    entries.push(
      ["Revoked", deed(revocation.revokedAt, revocation.revokedBy)],
      ["Reason", revocation.reason ? named(revocation.reason) : muted("none given")],
    );
  }
  return facts(entries);
}
