// The busiest services, roots and carriers of the last minute, each a step away from its suspension or revoke.

/** @import {Top, Traffic} from "./messages.js" */
import { call, session } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { number } from "./format.js";
import { address, epochParameters } from "./links.js";
import { watch } from "./watch.js";
import { card, empty, heading, muted, named, notice, rootLink, row, table } from "./widgets.js";

const REFRESH_MS = 2000;
const MAX_HELD_ROWS = 100;
const MEASURES = ["Effects", "Refusals", "Calls a second"];

/** @typedef {{service: string, by: string}} View */
/** @typedef {Omit<Top, "unreachable">} Rows the rows of each card, in the order in which they are shown */

/** @param {View} view */
const addressOf = ({ service, by }) =>
  address("busiest", [
    ["service", service],
    ["by", by],
  ]);

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function topPage(page, signal, query) {
  const view = { service: query.get("service") ?? "", by: query.get("by") ?? "" };
  const other = view.by === "refusals" ? "effects" : "refusals";
  const lists = el("div", "stack");
  fill(
    page,
    heading(
      view.service ? ["Busiest at ", named(view.service)] : "Busiest",
      view.service && el("a", { className: "button", href: addressOf({ ...view, service: "" }) }, "All services"),
      el("a", { className: "button", href: addressOf({ ...view, by: other }) }, `Order by ${other}`),
    ),
    muted("These numbers are of the last minute. They are approximate, since a busy node samples its calls."),
    lists,
  );
  refill(lists, el("p", "loading", "Counting…"));
  /** @type {Rows} */
  let shown = { roots: [], carriers: [], services: [] };
  /** Rows keep their places while one is aimed at, so that a link never turns into another's. @param {string} title @param {Traffic[]} before @param {Traffic[]} now */
  function placed(title, before, now) {
    const held = lists.querySelector(`[aria-label="${title}"]:is(:hover, :focus-within)`) ? before : [];
    return [...new Map([...held, ...now].map((traffic) => [keyOf(traffic, title), traffic])).values()].slice(
      0,
      MAX_HELD_ROWS,
    );
  }
  await watch(page, signal, REFRESH_MS, async () => {
    const top = await call("Authority/GetTop", view, signal);
    shown = {
      roots: placed("Roots", shown.roots, top.roots),
      carriers: placed("Carriers", shown.carriers, top.carriers),
      services: placed("Services", shown.services, top.services),
    };
    refill(lists, cards(top, shown, view));
    return false;
  });
}

/** @param {Traffic} traffic @param {string} title of its card */
const keyOf = ({ root, epoch, carrier, services }, title) =>
  title === "Services" ? services.join() : JSON.stringify([root, epoch, carrier]);

/** @param {Top} top @param {Rows} shown @param {View} view */
function cards({ services, roots, carriers, unreachable }, shown, view) {
  const missing = el(
    "div",
    "slot",
    unreachable.length > 0 &&
      notice("bad", `No counts came from ${unreachable.join(", ")}.`, "The calls that were served there are missing."),
  );
  if (services.length === 0) return [missing, empty("No calls", "No effect or refusal is in the nodes' samples.")];
  /** @type {typeof rootRow} */
  function serviceRow(traffic, isCurrent) {
    const [service = ""] = traffic.services;
    return row(el("a", { href: addressOf({ ...view, service }) }, named(service)), ...measures(traffic, isCurrent));
  }
  return [
    missing,
    ranking("Roots", ["Root", ...MEASURES, "State"], shown.roots, roots, rootRow),
    ranking("Carriers", ["Carrier", ...MEASURES, "Services"], shown.carriers, carriers, carrierRow),
    ranking("Services", ["Service", ...MEASURES], shown.services, services, serviceRow),
  ];
}

/** @param {string} title @param {string[]} headers @param {Traffic[]} shown @param {Traffic[]} newest @param {typeof rootRow} draw */
function ranking(title, headers, shown, newest, draw) {
  const rows = shown.map((traffic) => draw(traffic, newest.includes(traffic)));
  const unsorted =
    shown.some((traffic, i) => traffic !== newest[i]) &&
    el("div", "footer", muted("These rows keep their places while the pointer or the focus is on them."));
  return card(title, table(headers, rows), unsorted);
}

/** @param {Traffic} traffic @param {boolean} isCurrent it is in the newest answer */
function rootRow(traffic, isCurrent) {
  /** @param {string} page @param {string} text */
  const step = (page, text) => [" ", el("a", { href: address(page, epochParameters([traffic])) }, text)];
  const [live, suspended] = [traffic.state === "live", traffic.state === "suspended"];
  const steps = [live && step("root", "Suspend…"), (live || suspended) && step("revoke", "Revoke…")].flat();
  return row(rootLink(traffic), ...measures(traffic, isCurrent), [
    isCurrent ? traffic.state || muted("unknown") : "unlisted",
    ...(session.mayRevoke() ? steps : []),
  ]);
}

/** @type {typeof rootRow} */
function carrierRow(traffic, isCurrent) {
  const href = address("root", [...epochParameters([traffic]), ["carrier", traffic.carrier]]);
  const who = [el("a", { href }, named(traffic.carrier)), " ", named(traffic.name)];
  return row(who, ...measures(traffic, isCurrent), named(traffic.services.join(", ")));
}

/** @param {Traffic} traffic @param {boolean} isCurrent */
function measures(traffic, isCurrent) {
  if (!isCurrent) return MEASURES.map(() => "");
  const reasons = Object.entries(traffic.reasons).sort(([, a], [, b]) => b - a);
  const refusals = [number(Math.round(traffic.refusals)), " ", muted(reasons.map(([reason]) => reason).join(", "))];
  return [number(Math.round(traffic.effects)), refusals, rates(traffic)];
}

/** Draws a bar for each 5 s, with the refusals on top of the effects. @param {Traffic} traffic */
function rates({ effectRates, refusalRates }) {
  const periods = effectRates.map((effects, i) => ({ effects, refusals: refusalRates[i] ?? 0 }));
  const totals = periods.map((p) => p.effects + p.refusals);
  const peak = Math.max(...totals);
  /** @param {string} className @param {number} rate */
  function part(className, rate) {
    const element = el("span", className);
    element.style.height = `${(100 * rate) / peak}%`;
    return element;
  }
  const bars = periods.map((p) => el("span", {}, part("refusals", p.refusals), part("effects", p.effects)));
  const summary = `${totals.at(-1)?.toFixed(1)} now, ${peak.toFixed(1)} at most`;
  return [el("span", { className: "rates", ariaHidden: "true" }, bars), " ", muted(summary)];
}
