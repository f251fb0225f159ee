// Finds roots. The node filters and pages, so the page never holds more than one page of them.

/** @import {Root, RootEpoch, RootFilter} from "./messages.js" */
/** @import {Parameter} from "./links.js" */
import { call, hasReason, listRoots, parseLabels, refuseSecret, session } from "./api.js";
import { el, fill } from "./dom.js";
import { count, number, time } from "./format.js";
import { address, epochParameters, filterParameters, go, readFilter, selects } from "./links.js";
import { isSealed } from "./manifest.js";
import { isFinal } from "./progress.js";
import { anyStopReport, asReported } from "./report.js";
import { withoutSecret } from "./secrets.js";
import { stateBadges } from "./survivors.js";
import { load, onChange, watch } from "./watch.js";
import {
  button,
  empty,
  failure,
  field,
  form,
  heading,
  labelChips,
  muted,
  named,
  notice,
  rootLink,
  row,
  table,
} from "./widgets.js";

const PAGE_SIZE = 50;
// A page takes in the roots that come to match later, up to this many rows.
const MAX_ROWS = 2 * PAGE_SIZE;
const REFRESH_MS = 3000;
// A search may read every epoch, so the page rests this many times as long before it searches again.
const SEARCH_REST = 10;
const STATES = {
  "": "Any",
  live: "Live",
  suspended: "Suspended",
  expiring: "Expiring",
  "cut,fenced": "Being revoked",
  acknowledged: "Acknowledged",
  forced: "Forced",
};

/** The ticked epochs, which outlast a change of page or of filter. @type {Map<string, RootEpoch>} */
export const ticked = new Map();

/** @param {RootEpoch} epoch */
const keyOf = ({ root, epoch }) => `${root}/${epoch}`;

/** @param {RootFilter} filter */
const search = (filter) => go(address("roots", filterParameters(filter)));

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function rootsPage(page, signal, query) {
  const filter = readFilter(query);
  // The tokens of the pages so far, which is what leads back.
  const tokens = query.getAll("page");
  const actions = el("div", "actions");
  const results = el("div", {}, el("p", "loading", "Searching…"));
  const filters = filterForm(filter, signal);
  const limit = el("div", "slot");
  fill(page, heading("Roots", actions), limit, el("section", "card", filters, results));

  let matchesShown = false;
  let edited = false;
  const showActions = () => fill(actions, session.mayRevoke() && revokeLinks(filter, matchesShown, edited));
  filters.oninput = () => {
    edited = true;
    showActions();
  };
  let searchAt = 0;
  async function searchPage() {
    const began = performance.now();
    const found = await pageOfRoots(filter, tokens.at(-1) ?? "", signal);
    searchAt = performance.now() + SEARCH_REST * (performance.now() - began);
    return found;
  }
  const { callerSeesOnly } = await load(page, signal, () => call("Cluster/GetNodeStatus", {}, signal));
  const isLimited = callerSeesOnly.length > 0;
  fill(limit, isLimited && notice("calm", "This key sees only the roots of:", named(callerSeesOnly.join(", "))));
  let { roots, next } = await load(page, signal, searchPage);
  matchesShown = roots.length > 0 || tokens.length > 0;
  showActions();
  const meanings = tokens.length > 0 ? [] : await load(page, signal, () => namedBy(filter.contains, signal));
  if (!matchesShown) {
    const meant =
      meanings.length === 1
        ? meanings[0]?.href
        : meanings.length === 0 && (await load(page, signal, () => asLabels(filter, signal)));
    if (meant) return location.replace(meant);
  }
  let overflows = false;
  // The rows keep their places, so that a click never meets another root than the one that was aimed at.
  async function addNewRoots() {
    const found = await searchPage();
    const shown = new Set(roots.map(keyOf));
    const all = [...roots, ...found.roots.filter((root) => !shown.has(keyOf(root)))];
    [roots, overflows] = [all.slice(0, MAX_ROWS), all.length > MAX_ROWS];
    next ||= found.next;
    if (matchesShown || roots.length === 0) return;
    matchesShown = true;
    showActions();
  }
  const update = onChange();
  let fresh = true;
  await watch(page, signal, REFRESH_MS, async () => {
    if (!fresh) await refreshStates(roots, signal);
    if (!fresh && performance.now() > searchAt) await addNewRoots();
    fresh = false;
    await update([roots, next, overflows], () => {
      if (!matchesShown) return fill(results, meaningsNotice(meanings) || nothingFound(filter, isLimited));
      const rows = roots.map((root) => rootRow(root, showActions));
      fill(
        results,
        meaningsNotice(meanings),
        table(["", "Root", "Epoch", "State", "Carriers", "Issuer", "Labels", "Created"], rows),
        overflows && notice("caution", "More roots match now than this page shows.", "Search again to see them."),
        pager(filter, tokens, next, roots.length),
      );
    });
    return false;
  });
}

/** @param {Root[]} roots @param {AbortSignal} signal */
async function refreshStates(roots, signal) {
  const open = roots.filter(({ revocation }) => !isFinal(revocation));
  if (open.length === 0) return;
  const epochs = open.map(({ root, epoch }) => ({ root, epoch }));
  const { revocations } = await call("Authority/GetStopReport", { roots: epochs }, signal);
  for (const [i, root] of open.entries()) root.revocation = revocations[i] ?? root.revocation;
}

/** @param {RootFilter} filter @param {string} token @param {AbortSignal} signal */
async function pageOfRoots(filter, token, signal) {
  const { roots, next } = await listRoots(filter, token, PAGE_SIZE, signal);
  // A token only says that the node has not looked further.
  const more = next !== "" && (await listRoots(filter, next, 1, signal)).roots.length > 0;
  const suspended = roots.map(({ revocation }) => revocation).filter(({ suspension }) => suspension);
  const report = await anyStopReport(suspended, signal);
  for (const root of roots) root.revocation = asReported(root.revocation, report);
  return { roots, next: more ? next : "" };
}

/**
 * Returns the epochs and carriers that the text names and that exist. An id may have slashes and digits of its own,
 * so "team/run/7/1" can be an epoch of "team/run/7", or a carrier of "team/run".
 * @param {string} text @param {AbortSignal} signal @returns {Promise<{text: string, href: string}[]>}
 */
async function namedBy(text, signal) {
  const readings = [/^(.+)\/([1-9]\d{0,8})$/, /^(.+)\/([1-9]\d{0,8})\/([1-9]\d*)$/].map(async (pattern) => {
    const [, root, digits, ordinal] = pattern.exec(text) ?? [];
    if (!root) return [];
    const epoch = { root, epoch: Number(digits) };
    try {
      const list = await call("Authority/ListCarriers", epoch, signal);
      if (ordinal && !list.carriers.some(({ id }) => id === text) && !isSealed(text, epoch, list)) return [];
    } catch (error) {
      if (hasReason(error, "NOT_FOUND", "TOO_LARGE", "INVALID")) return [];
      throw error;
    }
    const href = address("root", [...epochParameters([epoch]), ["carrier", ordinal ? text : ""]]);
    return [{ text: `${ordinal ? `carrier ${ordinal} of ` : ""}epoch ${digits} of ${root}`, href }];
  });
  return (await Promise.all(readings)).flat();
}

/** @param {{text: string, href: string}[]} meanings */
const meaningsNotice = (meanings) =>
  meanings.length > 0 &&
  notice(
    "calm",
    "This is also the id of:",
    meanings.map(({ text, href }) => el("div", {}, el("a", { href }, named(text)))),
  );

/** Returns the address for a search that no id contains, if it is labels. @param {RootFilter} filter @param {AbortSignal} signal */
async function asLabels(filter, signal) {
  if (!filter.contains.includes("=")) return undefined;
  try {
    const labels = { ...filter.labels, ...(await parseLabels(filter.contains, signal)) };
    return address("roots", filterParameters({ ...filter, contains: "", labels }));
  } catch (error) {
    if (hasReason(error, "INVALID")) return undefined;
    throw error;
  }
}

/** @param {RootFilter} filter @param {AbortSignal} signal */
function filterForm(filter, signal) {
  /** @param {string} value */
  const input = (value) => el("input", { value, spellcheck: false });
  const [contains, issuer, labels, problem] = [
    input(filter.contains),
    input(filter.issuer),
    input(""),
    el("div", "slot chosen"),
  ];
  contains.placeholder = "or a token";
  labels.placeholder = "owner=ada,team=billing";
  const options = Object.entries(STATES).map(([states, text]) =>
    el("option", { value: states, selected: states === filter.states.join(",") }, text),
  );
  const state = el("select", {}, options);
  async function submit() {
    try {
      search({
        contains: await withoutSecret(contains.value.trim(), signal),
        issuer: refuseSecret(issuer.value.trim()),
        labels: { ...filter.labels, ...(labels.value.trim() && (await parseLabels(labels.value, signal))) },
        states: state.value ? [state.value] : [],
      });
    } catch (error) {
      fill(problem, failure("Nothing was searched for.", error));
    }
  }
  const fields = [
    field("Id contains", contains),
    field("State", state),
    field("Issuer", issuer),
    field("Labels", labels),
  ];
  return form(
    "filters",
    submit,
    fields,
    el("button", "primary", "Search"),
    el("div", "slot chosen", chosenLabels(filter)),
    problem,
  );
}

/** @param {RootFilter} filter */
function chosenLabels(filter) {
  const entries = Object.entries(filter.labels);
  return entries.map(([name, value]) => {
    const others = Object.fromEntries(entries.filter(([other]) => other !== name));
    const remove = button("×", () => search({ ...filter, labels: others }), "quiet");
    remove.ariaLabel = `Remove the label ${name}`;
    return el("span", {}, labelChips({ [name]: value }), remove);
  });
}

/** @param {RootFilter} filter @param {boolean} isLimited */
function nothingFound(filter, isLimited) {
  if (isLimited)
    return empty(
      "This key sees no such root",
      "Other issuers' roots are hidden from it. An auditor's key sees them all.",
    );
  if (!selects(filter) && filter.states.length === 0) {
    return empty("There are no roots yet", "An issuer makes one with ", el("code", {}, "rootfence root create"), ".");
  }
  return empty(
    "No root matches",
    "Every filter must match, and case counts in issuers and in labels other than addresses. ",
    el("a", { href: address("roots") }, "Clear the filters"),
  );
}

/** @param {RootFilter} filter @param {boolean} matchesShown @param {boolean} edited since the search */
function revokeLinks(filter, matchesShown, edited) {
  /** @param {string} text @param {Parameter[]} parameters */
  const link = (text, parameters) => el("a", { className: "button", href: address("revoke", parameters) }, text);
  const showsLive = filter.states.length === 0 || filter.states.includes("live");
  const clear = button("Clear the selection", () => {
    ticked.clear();
    go();
  });
  const all = edited
    ? muted("Search again to revoke all that match.")
    : link("Revoke all that match…", filterParameters({ ...filter, states: [] }));
  return [
    ticked.size > 0 && clear,
    ticked.size > 0 && link(`Revoke ${number(ticked.size)} selected…`, epochParameters([...ticked.values()])),
    selects(filter) && showsLive && matchesShown && all,
  ];
}

/** @param {Root} root @param {() => void} onTick */
function rootRow(root, onTick) {
  const { state, carriers } = root.revocation;
  const key = keyOf(root);
  const box = el("input", { type: "checkbox", checked: ticked.has(key), ariaLabel: `Select ${root.root}` });
  box.onchange = () => {
    if (box.checked) ticked.set(key, root);
    else ticked.delete(key);
    onTick();
  };
  const created = el("span", "muted unbroken", time(root.createdAt));
  return row(
    state === "live" && session.mayRevoke() && box,
    rootLink(root),
    String(root.epoch),
    [...stateBadges(root.revocation), root.expiresAt && el("div", "muted", `expires ${time(root.expiresAt)}`)],
    number(carriers),
    named(root.issuer),
    labelChips(root.labels),
    created,
  );
}

/** @param {RootFilter} filter @param {string[]} tokens @param {string} next @param {number} shown */
function pager(filter, tokens, next, shown) {
  /** @param {string} text @param {string[]} to */
  const link = (text, to) => {
    /** @type {Parameter[]} */
    const pages = to.map((token) => ["page", token]);
    return el("a", { className: "button", href: address("roots", [...filterParameters(filter), ...pages]) }, text);
  };
  const where = muted(`Page ${number(tokens.length + 1)}: ${count(shown, "root")}${next ? "" : ", and no more"}`);
  return el(
    "div",
    "footer",
    where,
    el(
      "div",
      "actions",
      tokens.length > 0 && link("Previous", tokens.slice(0, -1)),
      next && link("Next", [...tokens, next]),
    ),
  );
}
