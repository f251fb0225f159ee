// The labels with which no root can be created: listing them, setting a block, and lifting one.

/** @import {Block} from "./messages.js" */
import { call, hasReason, isPassing, listRoots, parseLabels, requestId, session } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { time } from "./format.js";
import { address, filterParameters, go } from "./links.js";
import { LATE_MS, onChange, watch } from "./watch.js";
import {
  button,
  card,
  empty,
  failure,
  field,
  form,
  heading,
  labelChips,
  listing,
  named,
  notice,
  rootLink,
  row,
} from "./widgets.js";

/** @typedef {Record<string, string>} Labels */

const FIRST_ROWS = 50;
const REFRESH_MS = 3000;
const SIMILAR_SHOWN = 5;

/** @param {Labels} labels */
const byLabels = (labels) => ({ contains: "", issuer: "", labels, states: [] });

/** A block also revokes, so it is made on the page that previews a revoke. @param {Labels} labels */
export const blockAddress = (labels) => address("revoke", [...filterParameters(byLabels(labels)), ["block", "yes"]]);

/** Returns the function that sets the block, and may be called again after a failure. @param {Labels} labels @param {AbortSignal} signal */
export function blocker(labels, signal) {
  const request = { labels, block: true, requestId: requestId(), waitMs: 0 };
  return async (/** @type {string} */ reason) => {
    try {
      await call("Authority/Revoke", { ...request, reason }, signal);
    } catch (error) {
      if (!hasReason(error, "PENDING", "FORCED")) throw error;
    }
  };
}

const BLOCK_UNKNOWN = "It is not known whether these labels are blocked.";

/**
 * Keeps the slot saying whether the labels are blocked, until the page is left. That needs every shard, so it is apart
 * from the page's own refresh, and it takes back an answer that it cannot renew.
 * @param {HTMLElement} slot @param {Labels} labels @param {AbortSignal} signal
 */
export async function watchBlock(slot, labels, signal) {
  while (!signal.aborted) {
    const late = setTimeout(() => refill(slot, notice("bad", BLOCK_UNKNOWN, "The node is slow to answer.")), LATE_MS);
    const shown = await blockNotice(labels, signal);
    clearTimeout(late);
    refill(slot, shown);
    if (!shown) return;
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
}

/** Says whether a new root can have the labels. @param {Labels} labels @param {AbortSignal} signal */
async function blockNotice(labels, signal) {
  try {
    const { blocks } = await call("Authority/ListBlocks", { labels }, signal);
    if (blocks.length > 0) {
      const all = el("a", { href: address("blocks") }, "See the blocks");
      return notice("good", "Blocked: no root can be created with", labelChips(labels), all);
    }
  } catch (error) {
    // A key that is limited to one issuer's roots has nothing to do with blocks.
    return !hasReason(error, "FORBIDDEN") && failure(BLOCK_UNKNOWN, error);
  }
  const block = el("a", { href: blockAddress(labels) }, "Block them…");
  return notice("caution", "New roots can still be created with", labelChips(labels), block);
}

/** Returns the blocks that refuse the labels: those with just these, and the broader ones. @param {Labels} labels @param {AbortSignal} signal */
async function blocksAgainst(labels, signal) {
  const { blocks } = await call("Authority/ListBlocks", { labels }, signal);
  const isSame = (/** @type {Block} */ block) => Object.keys(block.labels).length === Object.keys(labels).length;
  return { same: blocks.filter(isSame), broader: blocks.filter((block) => !isSame(block)) };
}

/** Names the block whose place a new one would take. @param {Labels} labels @param {AbortSignal} signal */
export async function replacedNotice(labels, signal) {
  const { same } = await blocksAgainst(labels, signal);
  const lines = same.map(({ blockedBy, reason }) => el("div", {}, "By ", named(blockedBy), ": ", named(reason)));
  return (
    same.length > 0 && notice("caution", "These labels have a block. Another one replaces its key and reason.", lines)
  );
}

/** Names the live roots that whoever typed the labels may have meant. @param {Labels} labels @param {AbortSignal} signal */
export async function similarNotice(labels, signal) {
  const { roots } = await listRoots(
    { ...byLabels(labels), states: ["live"], similar: true },
    "",
    SIMILAR_SHOWN,
    signal,
  );
  const lines = roots.map((root) => el("div", {}, rootLink(root), " has ", labelChips(root.labels)));
  return roots.length > 0 && notice("bad", "These labels do not stop live roots with similar ones.", lines);
}

/** @param {HTMLElement} page @param {AbortSignal} signal */
export async function blocksPage(page, signal) {
  const [results, problem] = [el("div", {}, el("p", "loading", "Loading…")), el("div", "slot")];
  fill(
    page,
    heading("Blocks"),
    problem,
    session.mayRevoke() && newBlockCard(problem, signal),
    card("Blocks that stand", results),
  );
  /** @param {Block} block */
  const blockRow = (block) =>
    row(
      labelChips(block.labels),
      named(block.reason),
      named(block.blockedBy),
      time(block.blockedAt),
      session.mayRevoke() && liftButton(block, problem, signal),
    );
  const [update, show] = [onChange(), listing(["Labels", "Reason", "Blocked by", "Since", ""], blockRow, FIRST_ROWS)];
  await watch(page, signal, REFRESH_MS, async () => {
    const { blocks } = await call("Authority/ListBlocks", {}, signal);
    const none = empty("No block stands", "While one does, no root with its labels can be created or reauthorized.");
    await update(blocks, () => fill(results, blocks.length > 0 ? show(blocks) : none));
    return false;
  });
}

/** @param {HTMLElement} problem @param {AbortSignal} signal */
function newBlockCard(problem, signal) {
  const labels = el("input", { required: true, spellcheck: false, placeholder: "owner=ada,team=billing" });
  const preview = () =>
    parseLabels(labels.value, signal).then(
      (read) => go(blockAddress(read)),
      (error) => fill(problem, failure("The labels could not be read.", error)),
    );
  return card("Revoke and block", form("filters", preview, field("Labels", labels), el("button", {}, "Preview…")));
}

/** @param {Block} block @param {HTMLElement} problem @param {AbortSignal} signal */
function liftButton({ labels, blockedAt, revision }, problem, signal) {
  const request = { labels, revision, requestId: requestId() };
  /** @param {unknown} error */
  const fail = (error) => fill(problem, failure(isPassing(error) ? "The block may still stand." : "Refused.", error));
  async function lift() {
    const newer = (await blocksAgainst(labels, signal)).same.find((block) => block.blockedAt > blockedAt);
    if (newer) {
      const who = [named(newer.blockedBy), " has blocked these labels again: ", named(newer.reason)];
      return fill(problem, notice("bad", "Nothing was lifted.", who));
    }
    await call("Authority/Unblock", request, signal);
    go();
  }
  // The question is far from the button, so that a double click cannot answer it.
  async function ask() {
    const { broader } = await blocksAgainst(labels, signal);
    const answer = el(
      "div",
      {},
      button("Lift the block", () => lift().catch(fail), "danger"),
    );
    const others = broader.map((block) => el("div", {}, "Still refused by the block of ", labelChips(block.labels)));
    const question = broader.length > 0 ? "Lift the block of" : "Let roots be created again with";
    fill(problem, notice("caution", question, labelChips(labels), others, answer));
    problem.scrollIntoView({ block: "center" });
  }
  return button("Lift…", () => ask().catch(fail));
}
