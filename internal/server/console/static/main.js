// Chooses the page that the address names. Leaving a page aborts its calls, so a late reply never draws over the next.

import { hasReason, session } from "./api.js";
import { blocksPage } from "./blocks.js";
import { clusterPage } from "./cluster.js";
import { el, fill } from "./dom.js";
import { incidentPage, incidentsPage } from "./incidents.js";
import { address, go } from "./links.js";
import { permitsPage } from "./permits.js";
import { revokePage } from "./revoke.js";
import { rootPage } from "./root.js";
import { rootsPage, ticked } from "./roots.js";
import { servicesPage, suspendedBanner } from "./services.js";
import { signInPage } from "./signin.js";
import { stopPage } from "./stop.js";
import { topPage } from "./top.js";
import { button, empty, failure, named, notice } from "./widgets.js";

/** @typedef {(page: HTMLElement, signal: AbortSignal, query: URLSearchParams) => Promise<void>} Page */

/** @type {Map<string, {tab: string, open: Page}>} */
const PAGES = new Map([
  ["roots", { tab: "Roots", open: rootsPage }],
  ["root", { tab: "Roots", open: rootPage }],
  ["revoke", { tab: "Roots", open: revokePage }],
  ["stop", { tab: "Roots", open: stopPage }],
  ["busiest", { tab: "Busiest", open: topPage }],
  ["incidents", { tab: "Incidents", open: incidentsPage }],
  ["incident", { tab: "Incidents", open: incidentPage }],
  ["services", { tab: "Services", open: servicesPage }],
  ["blocks", { tab: "Blocks", open: blocksPage }],
  ["permits", { tab: "Permits", open: permitsPage }],
  ["cluster", { tab: "Cluster", open: clusterPage }],
]);

let visit = new AbortController();

/** @param {string | undefined} current */
function navigation(current) {
  const tabs = ["Roots", "Busiest", "Incidents", "Services", "Blocks", "Permits", "Cluster"].map((tab) =>
    el("a", { href: address(tab.toLowerCase()), ariaCurrent: tab === current ? "page" : null }, tab),
  );
  const signOut = button(
    "Sign out",
    () => {
      session.end();
      go();
    },
    "quiet",
  );
  const who = el("span", "muted who", "Signed in as ", named(session.name()), !session.mayRevoke() && " (read only)");
  return [el("nav", {}, tabs), who, signOut];
}

/** @param {unknown} [refusal] why the last key was forgotten */
async function route(refusal) {
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  const [, name, query] = /^#?\/?([^?]*)\??(.*)$/.exec(location.hash) ?? [];
  const found = PAGES.get(name || "roots");
  const page = el("main");
  const brand = el("span", "brand", el("img", { src: "icon.svg", alt: "" }), "rootfence");
  fill(document.body, el("header", {}, brand, session.key() && navigation(found?.tab)), page);
  scrollTo(0, 0);
  if (!session.key()) {
    ticked.clear();
    return signInPage(page, signal, refusal);
  }
  page.before(suspendedBanner(signal));
  if (!found) return fill(page, empty("There is no such page", "Choose one at the top."));
  try {
    await found.open(page, signal, new URLSearchParams(query));
  } catch (error) {
    if (signal.aborted) return;
    if (hasReason(error, "UNAUTHENTICATED")) {
      session.end();
      return route(error);
    }
    for (const loading of page.querySelectorAll(".loading")) loading.remove();
    if (error instanceof Error && hasReason(error, "FORBIDDEN")) {
      return page.prepend(notice("calm", "This key may not see this page.", el("p", {}, error.message)));
    }
    page.prepend(
      failure(
        "This page could not be loaded.",
        error,
        button("Try again", () => go()),
      ),
    );
  }
}

addEventListener("hashchange", () => route());
route();
