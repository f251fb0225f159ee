// Suspends and resumes whole services. Every page has a banner while one is suspended, since its roots still look live.

/** @import {ServiceSuspension} from "./messages.js" */
import { call, hasReason, isPassing, requestId, session } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { number, time } from "./format.js";
import { address } from "./links.js";
import { load, onChange, watch } from "./watch.js";
import {
  badge,
  button,
  card,
  empty,
  failedChange,
  field,
  form,
  heading,
  named,
  notice,
  row,
  table,
} from "./widgets.js";

const REFRESH_MS = 1000;
const BANNER_MS = 3000;

/** The empty name stands for all. @param {string} service */
const scopeOf = (service) => (service ? { services: [service] } : { all: true });

/** @param {string} service */
const spell = (service) => service || "all services";

/** @param {ServiceSuspension} suspension */
function progress({ state, openPermits, observed }) {
  if (state === "draining")
    return badge("waiting", `nothing new is admitted; calls still open: ${number(openPermits)}`);
  if (state === "forced" && observed.length > 0)
    return badge("bad", `no permit is open; requests without a token may still land at ${observed.join(", ")}`);
  if (state === "forced") return badge("bad", "nothing new is admitted; an abandoned or lost call may still land");
  if (state !== "acknowledged") return badge("waiting", "new effects may still be admitted");
  return badge("good", "nothing can commit");
}

/** @type {import("./main.js").Page} */
export async function servicesPage(page, signal) {
  const [standing, outcome] = [el("div", { ariaLive: "polite" }), el("div", "slot")];

  /**
   * Asks first. Every attempt has one request id.
   * @param {string} question @param {string} answer @param {string} overruled what to say if another change prevails
   * @param {(id: string) => Promise<unknown>} change
   */
  function confirm(question, answer, overruled, change) {
    const id = requestId();
    async function run() {
      fill(outcome);
      try {
        await change(id);
      } catch (error) {
        if (signal.aborted || hasReason(error, "PENDING", "FORCED")) return;
        if (hasReason(error, "OVERRULED"))
          return fill(outcome, notice("caution", overruled, "The list shows what stands now."));
        fill(outcome, failedChange(error, isPassing(error) && button("Try again", run)));
      }
    }
    const cancel = button("Cancel", () => fill(outcome), "quiet");
    fill(outcome, notice("caution", question, el("div", "actions", button(answer, run, "danger"), cancel)));
    outcome.scrollIntoView({ block: "nearest" });
  }

  /** @param {ServiceSuspension} s */
  function standingRow(s) {
    const request = { ...scopeOf(s.service), suspendedBy: s.suspendedBy, suspension: s.number };
    const resume = () =>
      confirm(
        `End the suspension of ${spell(s.service)} by ${s.suspendedBy}?`,
        "End it",
        "That suspension is over, but another one was left standing.",
        (id) => call("Authority/ResumeServices", { ...request, requestId: id }, signal),
      );
    const about = [named(s.suspendedBy), time(s.suspendedAt), named(s.reason)];
    return row(named(spell(s.service)), progress(s), ...about, session.mayRevoke() && button("Resume…", resume));
  }

  const { map } = await load(page, signal, () => call("Cluster/GetMap", {}, signal));
  const names = [...map.services.filter((s) => !s.removed).map((s) => s.name), ""];
  const which = el("select", {}, ...names.map((value) => el("option", { value }, spell(value))));
  const why = el("input", { required: true, pattern: ".*\\S.*", maxLength: 256 });
  function suspend() {
    const request = { ...scopeOf(which.value), reason: why.value.trim(), waitMs: 0 };
    confirm(
      `Suspend ${spell(which.value)}, for every root?`,
      "Suspend now",
      "The suspension was made, and has been ended since.",
      (id) => call("Authority/SuspendServices", { ...request, requestId: id }, signal),
    );
  }
  const controls = form("filters", suspend, field("What", which), field("Why", why), el("button", {}, "Suspend…"));
  fill(page, heading("Services"), session.mayRevoke() && card("Suspend for every root", controls), standing, outcome);
  const update = onChange();
  await watch(page, signal, REFRESH_MS, async () => {
    const { suspensions } = await call("Authority/ListServiceSuspensions", {}, signal);
    const headers = ["Suspended", "How far", "By", "Since", "Reason", "Action"];
    const none = empty("No service is suspended", "A suspension holds for every root, also for later ones.");
    await update(suspensions, () =>
      fill(standing, suspensions.length > 0 ? table(headers, suspensions.map(standingRow)) : none),
    );
    return false;
  });
}

/** It is empty unless the node's map has a suspension. @param {AbortSignal} signal */
export function suspendedBanner(signal) {
  const banner = el("aside", "banner");
  let knownVersion = "0";
  async function refresh() {
    const { map } = await call("Cluster/GetMap", { knownVersion }, signal);
    if (Number(map.version) <= Number(knownVersion)) return;
    knownVersion = map.version;
    const names = map.suspended?.all ? spell("") : map.suspended?.services.join(", ");
    const link = el("a", { href: address("services") }, "See why");
    refill(banner, names && notice("caution", `Suspended for every root: ${names}.`, link));
  }
  // The page itself says so if the node is silent.
  const poll = () =>
    refresh()
      .catch(() => {})
      .then(() => signal.aborted || setTimeout(poll, BANNER_MS));
  poll();
  return banner;
}
