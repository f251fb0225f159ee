// Previews a revoke, asks, and follows it. The call names exactly the epochs that the preview
// showed, so a root or an epoch that appears in between is never revoked unseen, and repeating it is safe.

/** @import {Child} from "./dom.js" */
/** @import {Revocation, RootEpoch} from "./messages.js" */
import { call, listRoots, session } from "./api.js";
import { similarNotice, watchBlock } from "./blocks.js";
import { el, fill, refill } from "./dom.js";
import { count, number } from "./format.js";
import { address, filterParameters, go, readEpochs, readFilter, selects } from "./links.js";
import { blockable, confirmAndCut, inParts } from "./preview.js";
import { isFinal, progressView, rootsListing, uncleanFirst } from "./progress.js";
import { anyStopReport, asReported, stopReport } from "./report.js";
import { ticked } from "./roots.js";
import { survivorsView } from "./survivors.js";
import { load, onChange, watch } from "./watch.js";
import { card, empty, failure, heading, named, notice, rootLink } from "./widgets.js";

// How many epochs from earlier revokes the page reads.
const MAX_ENDED = 50_000;
const REFRESH_MS = 300;
const SLOW_REFRESH_MS = 2000;
const FIRST_ROWS = 20;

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
  const { roots, undecided, notRevocable } = await listRoots({ ...filter, states, revocable: true }, "", most, signal);
  return Object.assign(
    roots.map(({ revocation }) => revocation),
    { undecided, notRevocable },
  );
}

/** @typedef {{undecided?: number, notRevocable?: number}} LeftOut the matches that a limited key does not get */

/** @param {LeftOut} found */
const leftOutNotices = ({ undecided = 0, notRevocable = 0 }) => [
  undecided > 0 &&
    notice(
      "bad",
      `Left out, and perhaps live: ${count(undecided, "root")}.`,
      "Only the archive knows whether this key may revoke them, and it cannot be read. Try again, or use another key.",
    ),
  notRevocable > 0 &&
    notice(
      "bad",
      `Left out, and not stopped: ${count(notRevocable, "root")}.`,
      "They match, but this key is limited to other issuers' roots. Use a key with the role revoker.",
    ),
];

/** No revoke waits for this notice. @param {AbortSignal} signal */
function limitNotice(signal) {
  const slot = el("div", "slot");
  call("Cluster/GetNodeStatus", {}, signal).then(
    ({ callerSeesOnly: issuers }) =>
      issuers.length > 0 &&
      fill(
        slot,
        notice(
          "caution",
          "This key revokes only the roots of:",
          named(issuers.join(", ")),
          ". Others that match run on.",
        ),
      ),
    () => undefined,
  );
  return slot;
}

/**
 * The epochs that the address names, or the unfinished ones that it matches and that the key may revoke.
 * @param {URLSearchParams} query @param {AbortSignal} signal @returns {Promise<Revocation[] & LeftOut>}
 */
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
    const survivors = survivorsView()(earlier, await anyStopReport(earlier, signal));
    /** @type {Child[]} */
    const notices = [partialNotice(earlier), earlierNotice(earlier, undefined), ...survivors];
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
  const unfinished = await load(page, signal, () => chosen(query, signal));
  const [leftOut, blocked] = [el("div", "stack slot", leftOutNotices(unfinished)), el("div", "slot")];
  stage.before(query.has("root") ? "" : limitNotice(signal), leftOut);
  const live = unfinished.filter(isLive);
  const finding = ended(query, unfinished, signal);
  const earlier = live.length > 0 ? [] : await finding;
  const revocations = [...unfinished, ...earlier];
  const labels = blockable(query);
  const asks = live.length > 0 || (labels !== undefined && query.has("block"));
  if (revocations.length === 0 && !asks) {
    const nothing = el("section", "card", empty("Nothing to revoke", "No root matches that this key may revoke."));
    fill(stage, nothing, blocked);
    if (labels) watchBlock(blocked, labels, signal);
    return watch(page, signal, SLOW_REFRESH_MS, async () => {
      const now = await chosen(query, signal);
      refill(leftOut, leftOutNotices(now));
      if (now.length > 0) go();
      return now.length > 0;
    });
  }

  const rootsTable = rootsListing();
  const [summary, past] = [el("div", "stack"), el("div", "slot", partialNotice(earlier))];
  const [verdict, concluded, listed] = [el("div", "stack slot"), el("div", "slot"), el("div", "slot")];
  const showRoots = (shown = revocations) =>
    refill(listed, shown.length > 0 && card("Roots", rootsTable(uncleanFirst(shown))));
  const later = el("div", "slot");
  fill(stage, verdict, concluded, later, blocked, summary, listed, past);
  showRoots();
  const unsettled = new AbortController();
  if (!query.has("root")) watchLater(later, query, unfinished, AbortSignal.any([signal, unsettled.signal]));
  let previewing = true;
  const news = new EventTarget();
  /** The question keeps its count, so that nobody confirms another one than they read. */
  async function refreshPreview(isFirst = false) {
    const now = isFirst ? unfinished : await look(unfinished, signal);
    // Only a report says whether a suspension has taken hold.
    const suspended = now.filter(({ suspension }) => suspension);
    const report = await anyStopReport(suspended, signal);
    if (!previewing) return;
    showRoots([...now.map((r) => asReported(r, report)), ...earlier]);
    const gone = live.length - now.filter(isLive).length;
    refill(concluded, gone > 0 && notice("caution", `No longer live since this preview: ${count(gone, "root")}.`));
    if (gone === live.length) news.dispatchEvent(new Event("cut"));
  }
  if (live.length > 0) {
    let rounds = 0;
    watch(page, signal, SLOW_REFRESH_MS, async () => {
      if (previewing) await refreshPreview(rounds++ === 0);
      return !previewing;
    }).catch((error) => previewing && fill(concluded, failure("This preview is no longer kept current.", error)));
  }
  const pastShown = live.length > 0 && earlierCard(finding, signal).then((shown) => fill(past, shown));
  if (asks && labels && live.length === 0) fill(verdict, await similarNotice(labels, signal));
  const reason = asks ? await confirmAndCut(summary, live, query, news, signal) : undefined;
  previewing = false;
  fill(concluded);
  ticked.clear();
  if (asks && labels) {
    history.replaceState(null, "", address("revoke", filterParameters(readFilter(query))));
    // A block also cuts the roots that were created since the preview.
    const shown = new Set([...revocations, ...(await finding.catch(() => []))].map(keyOf));
    const cutSince = await matching(query, ["cut", "fenced", "acknowledged", "forced"], MAX_ENDED, signal).catch(
      (error) => {
        verdict.append(failure("Roots that were cut since the preview may be missing here.", error));
        return [];
      },
    );
    revocations.push(...cutSince.filter((r) => !shown.has(keyOf(r))));
  }

  const [update, progress] = [onChange(), progressView()];
  if (labels) watchBlock(blocked, labels, signal);
  async function refresh() {
    const places = [...revocations.entries()].filter(([, r]) => !isFinal(r));
    const fresh = await look(
      places.map(([, r]) => r),
      signal,
      true,
    );
    for (const [i, [place, old]] of places.entries()) revocations[place] = fresh[i] ?? old;
    const report = await stopReport(revocations, signal);
    await update([fresh, report], () => {
      refill(summary, earlierNotice(revocations, reason), revocations.length > 0 && progress(revocations, report));
      showRoots();
    });
  }
  await watch(page, signal, REFRESH_MS, async () => {
    await refresh();
    return revocations.every(isFinal);
  });
  await pastShown;
  // Another root can come to match, or be revoked and so change what the page says of a rebound carrier.
  await watch(page, signal, SLOW_REFRESH_MS, async () => {
    const now = await chosen(query, signal);
    refill(leftOut, leftOutNotices(now));
    refill(concluded, (await stillLiveNotice(now, signal)) || (revocations.length > 0 && finalNotice()));
    unsettled.abort();
    fill(later);
    await refresh();
    return false;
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
      if (!r) return [];
      const who = r.revokedBy ? [", by ", named(r.revokedBy), ": ", incidentLink(r)] : ", now in the archive";
      return el("div", {}, named(r.root), more, who);
    });
  const lost = reason !== undefined && "Only the first reason is kept, so yours is not recorded for:";
  return earlier.length > 0 && notice("caution", `Already revoked: ${count(earlier.length, "root")}.`, lost, lines);
}

const finalNotice = () =>
  notice(
    "calm",
    "The certificates are final.",
    "Open a root to read one, or download them all from ",
    el("a", { href: address("incidents") }, "its incident"),
    ".",
  );

/**
 * Says what the finished revoke does not cover: a root or an epoch that came after the preview.
 * @param {RootEpoch[]} chosenNow @param {AbortSignal} signal
 */
async function stillLiveNotice(chosenNow, signal) {
  const newest = [...new Set(chosenNow.map(({ root }) => root))].map((root) => ({ root, epoch: 0 }));
  return uncoveredNotice((await look(newest, signal)).filter(isLive));
}

/**
 * Keeps the slot naming the live roots that have come to match since the preview. A search needs every shard, which
 * the question and the revoke's progress must not wait for.
 * @param {HTMLElement} slot @param {URLSearchParams} query @param {RootEpoch[]} previewed @param {AbortSignal} signal
 */
async function watchLater(slot, query, previewed, signal) {
  const known = new Set(previewed.map(keyOf));
  for (let took = 0; !signal.aborted; ) {
    await new Promise((resume) => setTimeout(resume, Math.max(SLOW_REFRESH_MS, took)));
    const began = performance.now();
    const shown = await matching(query, ["live"], Infinity, signal).then(
      (live) => uncoveredNotice(live.filter((r) => !known.has(keyOf(r)))),
      () => notice("caution", "It is not known whether more roots have come to match."),
    );
    if (!signal.aborted) refill(slot, shown);
    took = performance.now() - began;
  }
}

/** @param {Revocation[]} live */
function uncoveredNotice(live) {
  if (live.length === 0) return false;
  const links = live.slice(0, FIRST_ROWS).map((r) => el("div", {}, rootLink(r), `, epoch ${r.epoch}`));
  return notice(
    "bad",
    `Still live: ${count(live.length, "root")}.`,
    "This revoke does not cover what was authorized after its preview.",
    links,
  );
}
