// Shows what a revoke will hit, asks, and cuts.

/** @import {Revocation, RootEpoch, SharedCarrier} from "./messages.js" */
import { ApiError, call, hasReason, isPassing, redact } from "./api.js";
import { blocker, replacedNotice } from "./blocks.js";
import { el, fill } from "./dom.js";
import { count, number } from "./format.js";
import { address, filterParameters, readFilter } from "./links.js";
import { stopReport } from "./report.js";
import { total } from "./survivors.js";
import { card, facts, failure, field, form, labelChips, named, notice } from "./widgets.js";

const EPOCHS_PER_CALL = 5000;
const BLOCK_IN_DOUBT = "The roots in the preview are cut, but the block is not confirmed. Try again.";

/** Splits epochs into the lists that calls take. @param {RootEpoch[]} epochs */
export const inParts = (epochs) =>
  Array.from({ length: Math.ceil(epochs.length / EPOCHS_PER_CALL) }, (_, i) =>
    epochs.slice(i * EPOCHS_PER_CALL, (i + 1) * EPOCHS_PER_CALL).map(({ root, epoch }) => ({ root, epoch })),
  );

/** Returns the address's labels, if it chooses by nothing else. A block goes by labels alone. @param {URLSearchParams} query */
export function blockable(query) {
  const { contains, issuer, labels } = readFilter(query);
  return !query.has("root") && !contains && !issuer && Object.keys(labels).length > 0 ? labels : undefined;
}

/** @param {Revocation[]} live @param {URLSearchParams} query @param {SharedCarrier[]} shared */
function previewFacts(live, query, shared) {
  const repeats = shared.reduce((sum, { listedBy }) => sum + listedBy.length - 1, 0);
  const { contains, issuer, labels } = readFilter(query);
  const matching = [
    contains && el("div", {}, "id contains ", named(contains)),
    issuer && el("div", {}, "issued by ", named(issuer)),
    ...labelChips(labels),
  ];
  const names = live.length === 1 ? live.map((r) => el("div", {}, named(r.root), `, epoch ${r.epoch}`)) : [];
  return facts([
    ["Chosen by", query.has("root") ? ["id", ...names] : matching],
    ["Live roots", number(live.length)],
    ["Carriers", number(live.reduce((sum, r) => sum + r.carriers, 0) - repeats)],
    ["Shared with other roots", number(total(live, "shared") - repeats)],
    ["Services", [...new Set(live.flatMap((r) => r.services))].sort().join(", ") || "none"],
  ]);
}

/**
 * Resolves with the reason, once the user has confirmed, every epoch is cut, and any block stands or is refused.
 * @param {HTMLElement} summary @param {Revocation[]} live @param {URLSearchParams} query
 * @param {EventTarget} news gets "cut" whenever none of the epochs is seen to be live @param {AbortSignal} signal
 * @returns {Promise<string>}
 */
export function confirmAndCut(summary, live, query, news, signal) {
  const reason = el("input", {
    required: true,
    pattern: ".*\\S.*",
    title: "Say why.",
    placeholder: "It goes into the certificates",
  });
  const typed = el("input", { inputMode: "numeric" });
  const labels = blockable(query);
  const [block, setBlock] = [
    el("input", { type: "checkbox", checked: query.has("block") }),
    labels && blocker(labels, signal),
  ];
  const submit = el(
    "button",
    "danger",
    live.length > 0 ? `Revoke ${count(live.length, "root")}` : "Block these labels",
  );
  // The question does not wait for the counts to be exact.
  const counts = el("div", {}, previewFacts(live, query, []));
  stopReport(live, signal).then(
    ({ shared }) => fill(counts, previewFacts(live, query, shared)),
    () => undefined,
  );
  const [problem, replaced] = [el("div", "slot"), el("div", "slot")];
  if (labels) {
    replacedNotice(labels, signal).then(
      (shown) => fill(replaced, shown),
      () => undefined,
    );
  }
  const arm = () => {
    submit.disabled = live.length > 1 && typed.value.replace(/[,\s]/g, "") !== String(live.length);
  };
  typed.oninput = arm;
  arm();
  // A later refusal does not undo what an unanswered attempt may have cut.
  let uncertain = false;
  /** The reason of the last attempt, while it is not known whether that cut the roots. @type {string | undefined} */
  let unanswered;
  return new Promise((resolve) => {
    news.addEventListener("cut", () => {
      if (unanswered === undefined) return;
      if (block.checked) fill(problem, notice("bad", BLOCK_IN_DOUBT));
      else resolve(unanswered);
      unanswered = undefined;
    });
    async function revoke() {
      submit.disabled = typed.disabled = true;
      unanswered = undefined;
      let allCut = false;
      const given = redact(reason.value);
      try {
        // A block waits for every shard, which the cuts must not.
        if (live.length > 0) await cut(live, given, signal);
        allCut = true;
        if (block.checked) await setBlock?.(given);
        fill(summary, el("p", "loading", "Every root is cut. Asking how far the revoke has come…"));
        resolve(given);
      } catch (error) {
        uncertain ||= isPassing(error);
        if (allCut && live.length > 0 && !isPassing(error)) {
          summary.before(failure("The roots in the preview are cut, and the block was refused.", error));
          return resolve(redact(reason.value));
        }
        const title = uncertain
          ? "The revoke is not confirmed: these roots may or may not be live. It is safe to revoke again."
          : "Nothing was revoked.";
        fill(problem, failure(allCut && uncertain ? BLOCK_IN_DOUBT : title, error));
        if (uncertain && !allCut) unanswered = given;
        submit.disabled = typed.disabled = false;
      }
    }
    const fields = [field("Reason", reason), live.length > 1 && field(`Type ${live.length} to confirm`, typed)];
    const blockChoice =
      labels &&
      live.length > 0 &&
      el("label", "chosen", block, "Also block these labels: revoke or refuse every later root that has them");
    const cancel = el(
      "a",
      { className: "button", href: address("roots", filterParameters(readFilter(query))) },
      "Cancel",
    );
    const warning =
      live.length > 0
        ? notice(
            "caution",
            "A revoke cannot be undone.",
            "Every carrier of these roots stops for good, unless another live root holds it.",
          )
        : notice(
            "calm",
            "This preview found no live root that this key may revoke.",
            "A block refuses new ones, until it is lifted.",
          );
    fill(
      summary,
      card("Preview", counts, warning, replaced, problem, form("filters", revoke, blockChoice, fields, submit, cancel)),
    );
  });
}

/** @param {RootEpoch[]} epochs @param {string} reason @param {AbortSignal} signal */
async function cut(epochs, reason, signal) {
  const calls = inParts(epochs).map((roots) => call("Authority/Revoke", { roots, reason, waitMs: 0 }, signal));
  const failures = (await Promise.allSettled(calls)).flatMap((part) =>
    part.status === "rejected" && !hasReason(part.reason, "PENDING", "FORCED") ? [part.reason] : [],
  );
  if (failures.length === calls.length) throw failures.find(isPassing) ?? failures[0];
  if (failures.length > 0) throw new ApiError("OUTCOME_UNKNOWN", `Only some are cut: ${failures[0].message}`);
}
