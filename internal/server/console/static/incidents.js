// Past and pending revokes: who cut what and why, and the evidence to hand over.

/** @import {Incident, Revocation} from "./messages.js" */
import { call } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { download, fromBase64 } from "./download.js";
import { count, time } from "./format.js";
import { learnHolders } from "./holders.js";
import { address, go } from "./links.js";
import { isFinal, progress, rootsListing, survivorsOf, uncleanFirst } from "./progress.js";
import { onChange, watch } from "./watch.js";
import {
  button,
  card,
  empty,
  facts,
  failure,
  field,
  form,
  heading,
  muted,
  named,
  notice,
  row,
  table,
} from "./widgets.js";

const REFRESH_MS = 1000;

/** @param {Incident} incident */
const reasonOf = ({ reason }) => (reason ? named(reason) : muted("no reason given"));

/** @param {Incident} incident */
const incidentRow = (incident) =>
  row(
    el("a", { href: address("incident", [["id", incident.id]]) }, reasonOf(incident)),
    named(incident.revokedBy),
    `${incident.partial ? "at least " : ""}${count(incident.roots, "root")}`,
    el("span", "muted unbroken", time(incident.lastAt)),
  );

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function incidentsPage(page, signal, query) {
  const contains = query.get("contains") ?? "";
  const text = el("input", { value: contains, spellcheck: false });
  const search = () => go(address("incidents", [["contains", text.value.trim()]]));
  const filters = form("filters", search, field("Reason or key contains", text), el("button", "primary", "Search"));
  const results = el("div", {}, el("p", "loading", "Searching…"));
  fill(page, heading("Incidents"), el("section", { className: "card", ariaLabel: "Incidents" }, filters, results));

  const untilMs = Number(query.get("until"));
  const { incidents, more } = await call("Authority/ListIncidents", { contains, untilMs }, signal);
  const oldest = incidents.at(-1);
  if (!oldest) return fill(results, empty("No incident", "One is listed here as soon as a root is revoked."));
  // The last one may be listed again, since others can have been cut in the same millisecond.
  const until = Math.min(Date.parse(oldest.lastAt) + 1, untilMs ? untilMs - 1 : Infinity);
  const older = address("incidents", [
    ["contains", contains],
    ["until", String(until)],
  ]);
  fill(
    results,
    table(["Reason", "Revoked by", "Size", "Last cut"], incidents.map(incidentRow)),
    more && el("div", "footer", el("a", { className: "button", href: older }, "Older")),
  );
}

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function incidentPage(page, signal, query) {
  const [top, evidence] = [el("div", "stack", el("p", "loading", "Loading…")), el("div", "slot")];
  const [rest, showRoots, update] = [el("div", "stack"), rootsListing(), onChange()];
  fill(page, heading("Incident"), top, evidence, rest);
  await watch(page, signal, REFRESH_MS, async () => {
    const { incident, revocations } = await call("Authority/GetIncident", { id: query.get("id") ?? "" }, signal);
    const holders = await learnHolders(survivorsOf(revocations), signal);
    const finished = revocations.every(isFinal);
    await update([incident, revocations, holders], () => {
      const cutShort = incident.roots > revocations.length;
      refill(
        top,
        el("section", "card", incidentFacts(incident)),
        cutShort && notice("caution", `This page covers only ${count(revocations.length, "root")}.`),
      );
      fill(evidence, finished && !cutShort && bundleCard(incident, revocations, signal));
      refill(rest, progress(revocations), card("Roots", showRoots(uncleanFirst(revocations))));
    });
    return finished;
  });
}

/** @param {Incident} incident */
const incidentFacts = (incident) =>
  facts([
    ["Reason", reasonOf(incident)],
    ["Revoked by", named(incident.revokedBy)],
    ["First cut", time(incident.beganAt)],
    ["Last cut", time(incident.lastAt)],
    ["Size", count(incident.roots, "root")],
  ]);

/** @param {Incident} incident @param {Revocation[]} revocations @param {AbortSignal} signal */
function bundleCard({ id, reason }, revocations, signal) {
  const name = `incident-${id}.zip`;
  const problem = el("div", "slot");
  async function fetchBundle() {
    save.disabled = true;
    try {
      const roots = revocations.map(({ root, epoch }) => ({ root, epoch }));
      const { bundle } = await call("Authority/GetBundle", { roots, incident: reason }, signal);
      download(fromBase64(bundle), "application/zip", name);
      fill(problem);
    } catch (error) {
      const command = el("code", "command", `rootfence bundle --incident-id ${id} --out ${name}`);
      fill(problem, failure("There is no bundle.", error, command));
    }
    save.disabled = false;
  }
  const save = button("Download the bundle", fetchBundle, "primary");
  const howToVerify = el(
    "p",
    {},
    "The certificates, their ledger rows and a signed index. This page does not verify them:",
    el("code", "command", `rootfence verify ${name} --trust trust.json`),
  );
  return card("Evidence", problem, el("div", "verify", howToVerify, save));
}
