// Pauses a live root, and lets it go on. What the page says of a suspension comes from the node's report at each
// refresh, never from the answer to a click, so it is the same after a reload and for every operator.

/** @import {Revocation, Root, RootEpoch, StopReport, Suspension} from "./messages.js" */
import { call, hasReason, requestId, session } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { nextSteps } from "./report.js";
import { button, card, failedChange, field, form, named, notice } from "./widgets.js";

// The refusals of a change that has been made all the same.
const TAKEN = ["PENDING", "FORCED", "OVERRULED"];

/** Each key has its own. @param {Revocation} revocation */
export const suspensionsOf = ({ suspension }) => (suspension ? [suspension, ...suspension.others] : []);

/** @param {Suspension} suspension @param {StopReport} report */
function holdNotice({ state }, report) {
  if (state === "acknowledged" && report.findings.length === 0) {
    return notice("good", "Suspended. Nothing commits under it until it is resumed.");
  }
  const details = [...report.findings.map((line) => el("div", {}, named(line))), ...nextSteps(report)];
  if (state === "acknowledged") return notice("moved", "Suspended, but not everything has stopped.", details);
  return notice(state === "forced" ? "bad" : "waiting", "Suspended, but effects may still land.", details);
}

/** Says where the root's effects are refused all the same, or is empty. @param {string[]} services the root's @param {AbortSignal} signal */
async function stillRefused(services, signal) {
  const { suspended } = (await call("Cluster/GetMap", {}, signal)).map;
  const held = suspended?.all ? ["all services"] : services.filter((name) => suspended?.services.includes(name));
  return held.length > 0 ? `Its effects are still refused at ${held.join(", ")}, by a suspension for every root.` : "";
}

/** @param {string} hindrance what keeps the root from running, if anything does */
const endedElsewhereNotice = (hindrance) =>
  notice(
    "bad",
    "Your suspension was ended, and not from this page.",
    hindrance || "The root is running again.",
    " An auditor sees who ended it with:",
    el("code", "command", "rootfence audit --action resume"),
  );

/** @param {string} hindrance */
const resumedNotice = (hindrance) =>
  hindrance
    ? notice("caution", "This root's suspension has ended.", hindrance)
    : notice("good", "Resumed. The same tokens work again.");

/** The controls are drawn again only when a suspension changes, so a reason that is being typed stays. @param {AbortSignal} signal */
export function suspensionView(signal) {
  const controls = el("fieldset", "slot");
  const [hold, outcome] = [el("div", { className: "slot", ariaLive: "polite" }), el("div", "slot")];
  /** The numbers of the suspensions that the controls are for. @type {string | undefined} */
  let drawn;
  let resumed = false;
  /** This key's last suspension: its number, "new" until a refresh has shown it, or "none". @type {number | "new" | "none"} */
  let own = "none";
  /** The number that this page has last asked to end. */
  let endedHere = 0;
  let endedElsewhere = false;
  const [ended, why] = [el("div", "slot"), el("input", { required: true, pattern: ".*\\S.*", maxLength: 256 })];
  /** The refreshes that may still show how things stood before the last answer. */
  let oldRefreshes = Infinity;

  /** The controls stay off until the page shows the change, so a second click does nothing. @param {() => Promise<unknown>} change */
  async function run(change) {
    if (controls.disabled) return;
    const before = drawn;
    controls.disabled = true;
    fill(outcome);
    try {
      await change();
    } catch (error) {
      if (signal.aborted || drawn !== before) return;
      if (!hasReason(error, ...TAKEN)) {
        fill(outcome, failedChange(error));
        controls.disabled = false;
        return;
      }
    }
    // Another key may undo it so soon that no refresh shows a change.
    if (drawn === before) oldRefreshes = 1;
  }

  /** @param {RootEpoch[]} roots */
  function suspendForm(roots) {
    const request = { roots, requestId: requestId(), waitMs: 0 };
    async function suspend() {
      try {
        await call("Authority/Suspend", { ...request, reason: why.value.trim() }, signal);
      } catch (error) {
        if (!hasReason(error, ...TAKEN)) throw error;
      }
      if (typeof own !== "number") own = "new";
    }
    return form("filters", () => run(suspend), field("Why suspend it", why), el("button", {}, "Suspend"));
  }

  /** @param {RootEpoch[]} roots @param {Suspension} suspension */
  function resumeButton(roots, { number, suspendedBy, reason }) {
    async function resume() {
      endedHere = number;
      await call("Authority/Resume", { roots, suspension: number }, signal);
      resumed = true;
    }
    if (suspendedBy === session.name()) return button("Resume", () => run(resume));
    // This button can take the place of Resume. The question is elsewhere, so that no number of clicks can answer it.
    const ask = () => {
      const answer = el(
        "div",
        {},
        button("End it", () => run(resume), "danger"),
      );
      fill(
        outcome,
        notice("caution", "End the suspension of another key?", named(suspendedBy), ": ", named(reason), answer),
      );
    };
    return button(`End the suspension by ${suspendedBy}…`, ask);
  }

  /** @param {Root} shown with its revocation as the report has it @param {StopReport} report */
  async function show({ revocation, services }, report) {
    const { root, epoch, state, suspension } = revocation;
    const standing = suspensionsOf(revocation);
    const now = state === "live" ? standing.map(({ number }) => number).join() : "revoked";
    oldRefreshes--;
    if (now !== drawn || oldRefreshes < 0) {
      oldRefreshes = Infinity;
      resumed &&= now === "";
      drawn = now;
      controls.disabled = false;
      const roots = [{ root, epoch }];
      const ends = standing.map((s) => resumeButton(roots, s));
      const mine = standing.find(({ suspendedBy }) => suspendedBy === session.name());
      const wasEnded = own !== "none" && own !== endedHere;
      endedElsewhere = !mine && state === "live" && (wasEnded || endedElsewhere);
      own = mine?.number ?? "none";
      if (mine) why.value = "";
      const offered = [ends.length > 0 && el("div", "actions", ends), !mine && suspendForm(roots)];
      fill(controls, state === "live" && session.mayRevoke() && card("Suspension", offered));
      fill(outcome);
    }
    const refused = now === "" && (resumed || endedElsewhere) ? await stillRefused(services, signal) : "";
    refill(hold, suspension ? holdNotice(suspension, report) : resumed && now === "" && resumedNotice(refused));
    refill(ended, endedElsewhere && endedElsewhereNotice(suspension ? "Another key's still stands." : refused));
  }
  return { elements: [hold, controls, outcome, ended], show };
}
