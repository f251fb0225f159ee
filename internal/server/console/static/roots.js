// Finds roots. The node filters and pages, so the page never holds more than one page of them.

/** @import {Root, RootFilter} from "./messages.js" */
/** @import {Parameter} from "./links.js" */
import { listRoots } from "./api.js";
import { el, fill } from "./dom.js";
import { count, number, time } from "./format.js";
import { address, epochParameters, filterParameters, go, readFilter, selects } from "./links.js";
import {
  button,
  empty,
  field,
  form,
  heading,
  labelChips,
  muted,
  named,
  rootLink,
  row,
  status,
  table,
} from "./widgets.js";

const PAGE_SIZE = 50;
const STATES = {
  "": "Any",
  live: "Live",
  "cut,fenced": "Being revoked",
  acknowledged: "Acknowledged",
  forced: "Forced",
};

/** @param {RootFilter} filter */
const search = (filter) => go(address("roots", filterParameters(filter)));

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function rootsPage(page, signal, query) {
  const filter = readFilter(query);
  // The tokens of the pages so far, which is what leads back.
  const tokens = query.getAll("page");
  const actions = el("div", "actions");
  const results = el("div", {}, el("p", "loading", "Searching…"));
  fill(page, heading("Roots", actions), el("section", "card", filterForm(filter), results));

  const { roots, next } = await listRoots(filter, tokens.at(-1) ?? "", PAGE_SIZE, signal);
  if (roots.length === 0 && tokens.length === 0) return fill(results, nothingFound(filter));
  /** @type {Set<Root>} */
  const ticked = new Set();
  const showActions = () => fill(actions, revokeLinks(filter, [...ticked]));
  const rows = roots.map((root) =>
    rootRow(root, (checked) => {
      if (checked) ticked.add(root);
      else ticked.delete(root);
      showActions();
    }),
  );
  showActions();
  fill(
    results,
    table(["", "Root", "Epoch", "State", "Carriers", "Issuer", "Labels", "Created"], rows),
    pager(filter, tokens, next, roots.length),
  );
}

/** @param {RootFilter} filter */
function filterForm(filter) {
  /** @param {string} value */
  const input = (value) => el("input", { value, spellcheck: false });
  const [contains, issuer, name, value] = [input(filter.contains), input(filter.issuer), input(""), input("")];
  const options = Object.entries(STATES).map(([states, text]) =>
    el("option", { value: states, selected: states === filter.states.join(",") }, text),
  );
  const state = el("select", {}, options);
  name.oninput = value.oninput = () => {
    name.required = value.required = name.value !== "" || value.value !== "";
  };
  const submit = () =>
    search({
      contains: contains.value,
      issuer: issuer.value,
      labels: name.value ? { ...filter.labels, [name.value]: value.value } : filter.labels,
      states: state.value ? [state.value] : [],
    });
  const fields = [
    field("Id contains", contains),
    field("State", state),
    field("Issuer", issuer),
    field("Label name", name),
    field("Label value", value),
  ];
  return form(
    "filters",
    submit,
    fields,
    el("button", "primary", "Search"),
    el("div", "slot chosen", chosenLabels(filter)),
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

/** @param {RootFilter} filter */
function nothingFound(filter) {
  if (!selects(filter) && filter.states.length === 0) {
    return empty("There are no roots yet", "An issuer makes one with ", el("code", {}, "rootfence root create"), ".");
  }
  return empty(
    "No root matches",
    "Case and spaces count, and every filter must match. ",
    el("a", { href: address("roots") }, "Clear the filters"),
  );
}

/** @param {RootFilter} filter @param {Root[]} ticked */
function revokeLinks(filter, ticked) {
  /** @param {string} text @param {Parameter[]} parameters */
  const link = (text, parameters) => el("a", { className: "button", href: address("revoke", parameters) }, text);
  const showsLive = filter.states.length === 0 || filter.states.includes("live");
  return [
    ticked.length > 0 && link(`Revoke ${number(ticked.length)} selected…`, epochParameters(ticked)),
    selects(filter) && showsLive && link("Revoke all that match…", filterParameters({ ...filter, states: [] })),
  ];
}

/** @param {Root} root @param {(checked: boolean) => void} tick */
function rootRow(root, tick) {
  const { state, carriers } = root.revocation;
  const box = el("input", { type: "checkbox", ariaLabel: `Select ${root.root}` });
  box.onchange = () => tick(box.checked);
  const created = el("span", "muted unbroken", time(root.createdAt));
  return row(
    state === "live" && box,
    rootLink(root),
    String(root.epoch),
    status(state),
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
