// What several pages show.

/** @import {Child} from "./dom.js" */
/** @import {Bucket, RootEpoch, State} from "./messages.js" */
import { ApiError, isPassing } from "./api.js";
import { el, refill } from "./dom.js";
import { number } from "./format.js";
import { address, epochParameters } from "./links.js";

/**
 * Each tone has a colour and a shape of its own, and always stands beside words.
 * @typedef {"good" | "calm" | "plain" | "waiting" | "caution" | "moved" | "bad"} Tone
 */

/** @type {Record<State | Bucket | "quiescent" | "part" | "not-fully-fenced" | "pending", Tone>} */
export const TONES = {
  live: "calm",
  cut: "waiting",
  fenced: "waiting",
  drained: "waiting",
  acknowledged: "good",
  forced: "bad",
  "accepted-before-cut": "good",
  rejected: "plain",
  rebound: "moved",
  indeterminate: "bad",
  quiescent: "good",
  part: "caution",
  "not-fully-fenced": "caution",
  pending: "waiting",
};

/** @param {Tone} tone */
export const mark = (tone) => el("span", { className: `mark ${tone}`, ariaHidden: "true" });

/** @param {Tone} tone @param {string} text */
export const badge = (tone, text) => el("span", `badge ${tone}`, mark(tone), text);

/** @param {keyof typeof TONES} word */
export const status = (word) => badge(TONES[word], word);

/** Text that a user chose, kept apart from its neighbours whatever its direction. @param {string} text */
export const named = (text) => el("bdi", {}, text);

/** @param {(Child | Child[])[]} children */
export const muted = (...children) => el("span", "muted", ...children);

/** @param {RootEpoch} epoch */
export const rootLink = (epoch) => el("a", { href: address("root", epochParameters([epoch])) }, named(epoch.root));

/** @param {Record<string, string>} labels */
export const labelChips = (labels) =>
  Object.entries(labels).map(([name, value]) => el("span", "chip", muted(named(name), "="), named(value)));

/** @param {string} text @param {() => void} onclick */
export const button = (text, onclick, className = "") => el("button", { type: "button", className, onclick }, text);

/** @param {string} label @param {HTMLElement} control */
export const field = (label, control) => el("label", "field", el("span", {}, label), control);

/** @param {string} className @param {() => void} submit @param {(Child | Child[])[]} children */
export function form(className, submit, ...children) {
  const element = el("form", { className, autocomplete: "off" }, ...children);
  element.onsubmit = (event) => {
    event.preventDefault();
    submit();
  };
  return element;
}

/** @param {Child | Child[]} title @param {(Child | Child[])[]} actions */
export const heading = (title, ...actions) =>
  el("div", "heading", el("h1", {}, title), el("div", "actions", ...actions));

/** @param {string} title @param {(Child | Child[])[]} children */
export const card = (title, ...children) =>
  el("section", { className: "card", ariaLabel: title }, el("h2", {}, title), ...children);

/** @param {Tone} tone @param {string} title @param {(Child | Child[])[]} children */
export const notice = (tone, title, ...children) =>
  el(
    "div",
    { className: `notice ${tone}`, role: tone === "bad" ? "alert" : "status" },
    mark(tone),
    el("div", {}, el("strong", {}, title), " ", ...children),
  );

/** @param {string} title @param {unknown} error @param {Child[]} more */
export const failure = (title, error, ...more) =>
  notice(
    "bad",
    title,
    el(
      "p",
      {},
      error instanceof ApiError && [el("code", {}, error.reason), " "],
      error instanceof Error ? error.message : String(error),
    ),
    more,
  );

/** Tells a change that was refused from one that may have been made. @param {unknown} error @param {Child[]} more */
export const failedChange = (error, ...more) =>
  failure(isPassing(error) ? "It is not confirmed. It is safe to try again." : "Refused.", error, ...more);

/** @param {string} title @param {Child[]} hint */
export const empty = (title, ...hint) => el("div", "empty", el("strong", {}, title), el("p", {}, hint));

/** @param {[term: string, value: Child | Child[]][]} entries */
export const facts = (entries) =>
  el(
    "dl",
    "facts",
    entries.map(([term, value]) => el("div", {}, el("dt", {}, term), el("dd", {}, value))),
  );

/** @param {(Child | Child[])[]} cells */
export const row = (...cells) =>
  el(
    "tr",
    {},
    cells.map((cell) => el("td", {}, cell)),
  );

/** @param {string[]} headers @param {HTMLTableRowElement[]} rows */
export function table(headers, rows) {
  // On a narrow screen each cell shows its own heading.
  for (const { cells } of rows) {
    for (const [i, cell] of [...cells].entries()) cell.dataset.heading = headers[i];
  }
  const headings = headers.map((header) => el("th", { scope: "col" }, header));
  return el("div", "scroll", el("table", {}, el("thead", {}, el("tr", {}, headings)), el("tbody", {}, rows)));
}

// What one click adds to a listing.
const MORE_ROWS = 200;

/**
 * A table that draws only its first rows, and more on request. How many it shows outlasts a change of its items.
 * @template Item
 * @param {string[]} headers @param {(item: Item) => HTMLTableRowElement} draw @param {number} firstRows
 */
export function listing(headers, draw, firstRows) {
  const element = el("div", "listing");
  let limit = firstRows;
  /** @param {Item[]} items */
  function show(items) {
    const more = button("Show more", () => {
      limit += MORE_ROWS;
      show(items);
    });
    refill(
      element,
      table(headers, items.slice(0, limit).map(draw)),
      items.length > limit && el("div", "footer", muted(`Showing ${number(limit)} of ${number(items.length)}`), more),
    );
    return element;
  }
  return show;
}
