// The labels with which no root can be created: listing them, setting a block, and lifting one.

/** @import {Block} from "./messages.js" */
import { call, hasReason, listRoots, parseLabels, requestId, session } from "./api.js";
import { el, fill } from "./dom.js";
import { time } from "./format.js";
import { address, filterParameters, go } from "./links.js";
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

/** Says whether a new root can have the labels. @param {Labels} labels @param {AbortSignal} signal */
export async function blockNotice(labels, signal) {
  try {
    const { blocks } = await call("Authority/ListBlocks", { labels }, signal);
    if (blocks.length > 0) {
      const all = el("a", { href: address("blocks") }, "See the blocks");
      return notice("good", "Blocked: no root can be created with", labelChips(labels), all);
    }
  } catch (error) {
    // A key that is limited to one issuer's roots has nothing to do with blocks.
    return !hasReason(error, "FORBIDDEN") && failure("It is not known whether these labels are blocked.", error);
  }
  const block = el("a", { href: blockAddress(labels) }, "Block them…");
  return notice("caution", "New roots can still be created with", labelChips(labels), block);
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
  const { blocks } = await call("Authority/ListBlocks", {}, signal);
  /** @param {Block} block */
  const blockRow = ({ labels, blockedAt, blockedBy, reason }) =>
    row(
      labelChips(labels),
      named(reason),
      named(blockedBy),
      time(blockedAt),
      session.mayRevoke() && liftButton(labels, problem, signal),
    );
  fill(
    results,
    blocks.length > 0
      ? listing(["Labels", "Reason", "Blocked by", "Since", ""], blockRow, FIRST_ROWS)(blocks)
      : empty("No block stands", "While one does, no root with its labels can be created or reauthorized."),
  );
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

/** @param {Labels} labels @param {HTMLElement} problem @param {AbortSignal} signal */
function liftButton(labels, problem, signal) {
  const request = { labels, requestId: requestId() };
  const lift = () =>
    call("Authority/Unblock", request, signal).then(
      () => go(),
      (error) => fill(problem, failure("The block may still stand.", error)),
    );
  // The question is far from the button, so that a double click cannot answer it.
  const ask = () => {
    const answer = el("div", {}, button("Lift the block", lift, "danger"));
    fill(problem, notice("caution", "Let roots be created again with", labelChips(labels), answer));
    problem.scrollIntoView({ block: "center" });
  };
  return button("Lift…", ask);
}
