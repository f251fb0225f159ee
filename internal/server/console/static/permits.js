// Attempts at external effects that have not been settled.

/** @import {Permit} from "./messages.js" */
import { call } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { duration } from "./format.js";
import { address } from "./links.js";
import { watch } from "./watch.js";
import { badge, card, empty, heading, listing, muted, named, notice, rootLink, row } from "./widgets.js";

const REFRESH_MS = 2000;
const FIRST_ROWS = 100;

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function permitsPage(page, signal, query) {
  const dueOnly = !query.has("all");
  const other = el(
    "a",
    { className: "button", href: address("permits", dueOnly ? [["all", "yes"]] : []) },
    dueOnly ? "Show all open permits" : "Show only due permits",
  );
  const body = el("div", {}, el("p", "loading", "Asking every partition…"));
  fill(page, heading("Permits", other), card(dueOnly ? "Overdue, or holding something up" : "Open", body));
  const showPermits = listing(["Service", "Status", "Age", "Root", "Carrier", "Key", "Attempt"], permitRow, FIRST_ROWS);

  await watch(page, signal, REFRESH_MS, async () => {
    const { permits, unreachable, nextPageToken } = await call("Authority/ListPermits", { dueOnly }, signal);
    const advice = [
      "A resolver settles a permit whose holder is gone. Without one, ask the upstream what happened, and run ",
      el("code", {}, "rootfence permit settle --outcome OUTCOME --note TEXT ATTEMPT"),
      ".",
    ];
    refill(
      body,
      unreachable.length > 0 && notice("bad", "This list is incomplete.", `No answer from ${unreachable.join(", ")}.`),
      nextPageToken &&
        notice(
          "caution",
          "There are more permits than this page holds.",
          el("code", {}, "rootfence permit list"),
          " shows them all.",
        ),
      permits.length > 0 && [
        showPermits(permits.sort((a, b) => Number(b.ageMs) - Number(a.ageMs))),
        el("div", "footer", muted(advice)),
      ],
      permits.length + unreachable.length === 0 &&
        empty(
          dueOnly ? "No permit is overdue" : "No permit is open",
          "A permit is overdue once its holder has been silent for 10 s.",
        ),
    );
    return false;
  });
}

/** @param {Permit} permit */
function permitRow(permit) {
  const { overdue, fenced } = permit;
  const state = [
    overdue && badge("bad", "overdue"),
    fenced && badge("waiting", "holds up a revoke"),
    !overdue && !fenced && badge("calm", "open"),
  ];
  const effect = [named(permit.key), permit.operation && el("div", "muted", named(permit.operation))];
  return row(
    permit.service,
    state,
    el("span", "unbroken", duration(permit.ageMs)),
    rootLink(permit),
    el("code", {}, named(permit.carrier)),
    effect,
    el("code", {}, permit.attemptId),
  );
}
