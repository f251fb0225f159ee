// Past and pending revokes: who cut what and why, and the evidence to hand over.

/** @import {Incident, Revocation} from "./messages.js" */
import { call } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { download, fromBase64 } from "./download.js";
import { count, time } from "./format.js";
import { address, go } from "./links.js";
import { isFinal, progressView, rootsListing, uncleanFirst } from "./progress.js";
import { stopReport } from "./report.js";
import { withoutSecret } from "./secrets.js";
import { countCuts } from "./survivors.js";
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
const FINISHED_REFRESH_MS = 5000;

/** @param {Incident} incident */
const reasonOf = ({ reason }) => (reason ? named(reason) : muted("no reason given"));

/** The node's count does not tell the two apart. @param {Incident} incident */
const size = ({ roots }) => `${count(roots, "root")} or ${roots === 1 ? "stop" : "stops"}`;

/** @param {Incident} incident */
const incidentRow = (incident) =>
  row(
    el("a", { href: address("incident", [["id", incident.id]]) }, reasonOf(incident)),
    named(incident.revokedBy),
    `${incident.partial ? "at least " : ""}${size(incident)}`,
    el("span", "muted unbroken", time(incident.lastAt)),
  );

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function incidentsPage(page, signal, query) {
  const contains = query.get("contains") ?? "";
  const text = el("input", { value: contains, spellcheck: false });
  const search = () =>
    withoutSecret(text.value.trim(), signal).then(
      (safe) => go(address("incidents", [["contains", safe]])),
      (error) => fill(results, failure("Nothing was searched for.", error)),
    );
  const filters = form(
    "filters",
    search,
    field("Reason or key contains, or a root's id", text),
    el("button", "primary", "Search"),
  );
  const results = el("div", {}, el("p", "loading", "Searching…"));
  fill(page, heading("Incidents"), el("section", { className: "card", ariaLabel: "Incidents" }, filters, results));

  const pageToken = query.get("page") ?? "";
  const update = onChange();
  await watch(page, signal, FINISHED_REFRESH_MS, async () => {
    const list = await call("Authority/ListIncidents", { contains, pageToken }, signal);
    await update(list, () => fill(results, incidentList(list, contains)));
    return false;
  });
}

/** @param {{incidents: Incident[], more: boolean, nextPageToken: string}} list @param {string} contains */
function incidentList({ incidents, more, nextPageToken }, contains) {
  if (incidents.length === 0) {
    const hint = contains
      ? "No reason or key has this text, and no key has revoked a root with this id."
      : "One is listed here as soon as a root is revoked.";
    return [empty("No incident", hint)];
  }
  const older = address("incidents", [
    ["contains", contains],
    ["page", nextPageToken],
  ]);
  return [
    table(["Reason", "Revoked by", "Size", "Last cut"], incidents.map(incidentRow)),
    more && el("div", "footer", el("a", { className: "button", href: older }, "Older")),
  ];
}

/** @param {HTMLElement} page @param {AbortSignal} signal @param {URLSearchParams} query */
export async function incidentPage(page, signal, query) {
  const [top, evidence] = [el("div", "stack", el("p", "loading", "Loading…")), el("div", "slot")];
  const [rest, showRoots, progress, update] = [el("div", "stack"), rootsListing(), progressView(), onChange()];
  const updateEvidence = onChange();
  /** @type {{incident: Incident, cuts: Revocation[], revocations: Revocation[]} | undefined} */
  let found;
  let foundAt = 0;
  fill(page, heading("Incident"), top, evidence, rest);
  // A finished incident can still get a root or an amendment, and its rebound carriers can stop.
  await watch(page, signal, REFRESH_MS, async () => {
    if (!found?.revocations.every(isFinal) || performance.now() > foundAt + FINISHED_REFRESH_MS) {
      found = await readIncident(query.get("id") ?? "", signal);
      foundAt = performance.now();
    }
    const { incident, cuts, revocations } = found;
    const report = await stopReport(revocations, signal);
    const finished = revocations.every(isFinal);
    await update([incident, revocations, report], () => {
      const cutShort = incident.roots > revocations.length;
      refill(
        top,
        el("section", "card", incidentFacts(incident, cuts)),
        cutShort && notice("caution", `This page covers only ${count(revocations.length, "root")}.`),
      );
      refill(rest, progress(revocations, report), card("Roots", showRoots(uncleanFirst(revocations))));
    });
    await updateEvidence([finished, incident.roots], () =>
      fill(evidence, finished && incident.roots <= revocations.length && bundleCard(incident, signal)),
    );
    return false;
  });
}

/**
 * Gives every epoch whose certificate is in the incident's bundle.
 * @param {string} id @param {AbortSignal} signal
 */
async function readIncident(id, signal) {
  const { incident, revocations, endedFirst = [] } = await call("Authority/GetIncident", { id }, signal);
  return { incident, cuts: revocations, revocations: [...revocations, ...endedFirst] };
}

/** @param {Incident} incident @param {Revocation[]} cuts */
const incidentFacts = (incident, cuts) =>
  facts([
    ["Reason", reasonOf(incident)],
    ["Revoked by", named(incident.revokedBy)],
    ["First cut", time(incident.beganAt)],
    ["Last cut", time(incident.lastAt)],
    ["Size", (cuts.length === incident.roots && countCuts(cuts)) || size(incident)],
  ]);

/** @param {Incident} incident @param {AbortSignal} signal */
function bundleCard({ id, reason }, signal) {
  const name = `incident-${id}.zip`;
  const problem = el("div", "slot");
  async function fetchBundle() {
    save.disabled = true;
    try {
      const { revocations } = await readIncident(id, signal);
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
