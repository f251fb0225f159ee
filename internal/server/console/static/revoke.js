// Previews a revoke, asks, and follows it. The call names exactly the epochs that the preview
// showed, so a root or an epoch that appears in between is never revoked unseen, and repeating it is safe.

/** @import {Child} from "./dom.js" */
/** @import {Revocation, RootEpoch} from "./messages.js" */
import { ApiError, call, hasReason, isPassing, listRoots, session } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { count, number } from "./format.js";
import { learnHolders } from "./holders.js";
import { address, filterParameters, readEpochs, readFilter, selects } from "./links.js";
import { isFinal, progress, rootsListing, survivorsOf, uncleanFirst } from "./progress.js";
import { ticked } from "./roots.js";
import { survivorNotice, total } from "./survivors.js";
import { onChange, watch } from "./watch.js";
import { card, empty, facts, failure, field, form, heading, labelChips, named, notice, rootLink } from "./widgets.js";

const EPOCHS_PER_CALL = 5000;
// How many epochs from earlier revokes the page reads.
const MAX_ENDED = 50_000;
const REFRESH_MS = 300;
const FIRST_ROWS = 20;

/** Splits epochs into the lists that calls take. @param {RootEpoch[]} epochs */
const inParts = (epochs) =>
  Array.from({ length: Math.ceil(epochs.length / EPOCHS_PER_CALL) }, (_, i) =>
    epochs.slice(i * EPOCHS_PER_CALL, (i + 1) * EPOCHS_PER_CALL).map(({ root, epoch }) => ({ root, epoch })),
  );

/** @param {Revocation} revocation */
const isLive = ({ state }) => state === "live";

/** @param {RootEpoch} epoch */
const keyOf = ({ root, epoch }) => `${root}/${epoch}`;

/** Explaining waits asks the services, so a preview does without. @param {RootEpoch[]} epochs @param {AbortSignal} signal */
async function look(epochs, signal, explainWaits = false) {
  const replies = inParts(epochs).map((roots) =>
    call("Authority/Revoke", { roots, dryRun: true, explainWaits }, signal),
  );
  return (await Promise.all(replies)).flatMap(({ revocations }) => revocations);
}

/** @param {URLSearchParams} query @param {string[]} states @param {number} most @param {AbortSignal} signal */
async function matching(query, states, most, signal) {
  const filter = readFilter(query);
  if (!selects(filter)) throw new Error("The address names no root and no filter. Start from the list of roots.");
  const { roots } = await listRoots({ ...filter, states }, "", most, signal);
  return roots.map(({ revocation }) => revocation);
}

/** The epochs that the address names, or the unfinished ones that it matches. @param {URLSearchParams} query @param {AbortSignal} signal */
const chosen = (query, signal) =>
  query.has("root") ? look(readEpochs(query), signal) : matching(query, ["live", "cut", "fenced"], Infinity, signal);

/**
 * The other epochs that the address matches. After a reload, they are the finished part of the same revoke.
 * @param {URLSearchParams} query @param {Revocation[]} unfinished @param {AbortSignal} signal
 */
async function ended(query, unfinished, signal) {
  if (query.has("root")) return [];
  const shown = new Set(unfinished.map(keyOf));
  return (await matching(query, ["acknowledged", "forced"], MAX_ENDED, signal)).filter((r) => !shown.has(keyOf(r)));
}

/** @param {Revocation[]} earlier */
const partialNotice = (earlier) =>
  earlier.length >= MAX_ENDED &&
  notice(
    "caution",
    `Only ${number(MAX_ENDED)} of the roots that were revoked earlier are shown.`,
    "Narrow the filter.",
  );

/** No revoke waits for this card. @param {Promise<Revocation[]>} finding @param {AbortSignal} signal */
async function earlierCard(finding, signal) {
  try {
    const earlier = await finding;
    await learnHolders(survivorsOf(earlier), signal);
    /** @type {Child[]} */
    const notices = [partialNotice(earlier), earlierNotice(earlier, undefined), survivorNotice(earlier)];
    return earlier.length > 0 && card("Revoked earlier", notices, rootsListing()(uncleanFirst(earlier)));
  } catch (error) {
    return failure("The roots that were revoked earlier could not be loaded.", error);
  }
}

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function revokePage(page, signal, query) {
  const stage = el("div", "stack", el("p", "loading", "Finding the roots…"));
  fill(page, heading("Revoke roots"), stage);
  if (!session.mayRevoke()) {
    const cannot = empty("This key cannot revoke", "Sign in with a key that has the role revoker.");
    return fill(stage, el("section", "card", cannot));
  }
  const unfinished = await chosen(query, signal);
  const live = unfinished.filter(isLive);
  const finding = ended(query, unfinished, signal);
  const earlier = live.length > 0 ? [] : await finding;
  const revocations = [...unfinished, ...earlier];
  if (revocations.length === 0)
    return fill(stage, el("section", "card", empty("Nothing to revoke", "No root matches.")));

  const rootsTable = rootsListing();
  const [summary, past] = [el("div", "stack"), el("div", "slot", partialNotice(earlier))];
  fill(stage, summary, card("Roots", rootsTable(revocations)), past);
  const pastShown = live.length > 0 && earlierCard(finding, signal).then((shown) => fill(past, shown));
  const reason = live.length > 0 ? await confirmAndCut(summary, live, query, signal) : undefined;
  ticked.clear();

  const update = onChange();
  await watch(page, signal, REFRESH_MS, async () => {
    const places = [...revocations.entries()].filter(([, r]) => !isFinal(r));
    const fresh = await look(
      places.map(([, r]) => r),
      signal,
      true,
    );
    for (const [i, [place, old]] of places.entries()) revocations[place] = fresh[i] ?? old;
    const holders = await learnHolders(survivorsOf(revocations), signal);
    await update([fresh, holders], () => {
      refill(summary, earlierNotice(revocations, reason), progress(revocations));
      rootsTable(uncleanFirst(revocations));
    });
    if (!revocations.every(isFinal)) return false;
    await pastShown;
    summary.prepend(await conclusion(query, signal));
    return true;
  });
}

/** @param {Revocation} revocation */
const incidentLink = ({ reason }) =>
  el("a", { href: address("incidents", [["contains", reason]]) }, named(reason || "no reason given"));

/**
 * Names the epochs that another revoke cut first, since only the first reason is kept.
 * @param {Revocation[]} revocations @param {string | undefined} reason
 */
function earlierNotice(revocations, reason) {
  const earlier = revocations.filter((r) => !isLive(r) && (r.reason !== reason || r.revokedBy !== session.name()));
  const lines = [...Map.groupBy(earlier, (r) => JSON.stringify([r.revokedBy, r.reason])).values()]
    .slice(0, FIRST_ROWS)
    .flatMap(([r, ...others]) => {
      const more = others.length > 0 && ` and ${number(others.length)} more`;
      return r ? el("div", {}, named(r.root), more, ", by ", named(r.revokedBy), ": ", incidentLink(r)) : [];
    });
  const lost = reason !== undefined && "Only the first reason is kept, so yours is not recorded for:";
  return earlier.length > 0 && notice("caution", `Already revoked: ${count(earlier.length, "root")}.`, lost, lines);
}

/**
 * Says what the finished revoke does not cover: a root or an epoch that came after the preview.
 * @param {URLSearchParams} query @param {AbortSignal} signal
 */
async function conclusion(query, signal) {
  const newest = (await chosen(query, signal)).map(({ root }) => ({ root, epoch: 0 }));
  const live = (await look(newest, signal)).filter(isLive);
  if (live.length === 0)
    return notice(
      "calm",
      "The certificates are final.",
      "Open a root to read one, or download them all from ",
      el("a", { href: address("incidents") }, "its incident"),
      ".",
    );
  const links = live.slice(0, FIRST_ROWS).map((r) => el("div", {}, rootLink(r), `, epoch ${r.epoch}`));
  return notice(
    "bad",
    `Still live: ${count(live.length, "root")}.`,
    "This revoke does not cover what was authorized after its preview.",
    links,
  );
}

/** @param {Revocation[]} live @param {URLSearchParams} query */
function previewFacts(live, query) {
  const { contains, issuer, labels } = readFilter(query);
  const matching = [
    contains && el("div", {}, "id contains ", named(contains)),
    issuer && el("div", {}, "issued by ", named(issuer)),
    ...labelChips(labels),
  ];
  return facts([
    ["Chosen by", query.has("root") ? "id" : matching],
    ["Live roots", number(live.length)],
    ["Carriers", number(live.reduce((sum, r) => sum + r.carriers, 0))],
    ["Shared with other roots", number(total(live, "shared"))],
    ["Services", [...new Set(live.flatMap((r) => r.services))].sort().join(", ") || "none"],
  ]);
}

/**
 * Resolves with the reason, once the user has confirmed, and every epoch is cut.
 * @param {HTMLElement} summary @param {Revocation[]} live @param {URLSearchParams} query @param {AbortSignal} signal
 * @returns {Promise<string>}
 */
function confirmAndCut(summary, live, query, signal) {
  const reason = el("input", {
    required: true,
    pattern: ".*\\S.*",
    title: "Say why.",
    placeholder: "It goes into the certificates",
  });
  const typed = el("input", { inputMode: "numeric" });
  const submit = el("button", "danger", `Revoke ${count(live.length, "root")}`);
  const problem = el("div", "slot");
  const arm = () => {
    submit.disabled = live.length > 1 && typed.value.replace(/[,\s]/g, "") !== String(live.length);
  };
  typed.oninput = arm;
  arm();
  // A later refusal does not undo what an unanswered attempt may have cut.
  let uncertain = false;
  return new Promise((resolve) => {
    async function revoke() {
      submit.disabled = typed.disabled = true;
      try {
        const given = reason.value;
        await cut(live, given, signal);
        fill(summary, el("p", "loading", "Every root is cut. Asking how far the revoke has come…"));
        resolve(given);
      } catch (error) {
        uncertain ||= isPassing(error);
        const title = uncertain
          ? "The revoke is not confirmed: these roots may or may not be live. It is safe to revoke again."
          : "Nothing was revoked.";
        fill(problem, failure(title, error));
        submit.disabled = typed.disabled = false;
      }
    }
    const fields = [field("Reason", reason), live.length > 1 && field(`Type ${live.length} to confirm`, typed)];
    const cancel = el(
      "a",
      { className: "button", href: address("roots", filterParameters(readFilter(query))) },
      "Cancel",
    );
    const warning = notice(
      "caution",
      "A revoke cannot be undone.",
      "Every carrier of these roots stops for good, unless another live root holds it.",
    );
    fill(
      summary,
      card("Preview", previewFacts(live, query), warning, problem, form("filters", revoke, fields, submit, cancel)),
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
