// Pauses a live root, and lets it go on.

/** @import {Root, RootEpoch} from "./messages.js" */
import { call, hasReason, session } from "./api.js";
import { el, fill } from "./dom.js";
import { button, card, failure, field, form, notice } from "./widgets.js";

/** It is drawn again only when the suspension changes, so a reason that is being typed stays. @param {AbortSignal} signal */
export function suspensionView(signal) {
  const [controls, outcome] = [el("div", "slot"), el("div", { className: "slot", ariaLive: "polite" })];
  /** What is drawn: a suspension's number, 0 for none, or -1 for nothing. */
  let drawn = -1;
  /** The suspension that the outcome speaks of, or 0 for a resume. */
  let spokenOf = -1;

  /** @param {() => Promise<number>} change returns the suspension that stands then @param {string} doing @param {string} done */
  async function run(change, doing, done) {
    spokenOf = -1;
    fill(outcome, notice("waiting", doing));
    try {
      spokenOf = await change();
      fill(outcome, notice("good", done));
    } catch (error) {
      const title = hasReason(error, "PENDING", "FORCED")
        ? "It has not taken hold everywhere."
        : "It is not confirmed.";
      if (!signal.aborted) fill(outcome, failure(title, error));
    }
  }

  /** @param {RootEpoch[]} roots */
  function suspendForm(roots) {
    const why = el("input", { required: true, pattern: ".*\\S.*", maxLength: 256 });
    const suspend = async () => {
      const requestId = crypto.getRandomValues(new Uint32Array(4)).join("-");
      const { suspensions } = await call("Authority/Suspend", { roots, reason: why.value.trim(), requestId }, signal);
      return suspensions[0]?.number ?? -1;
    };
    const submit = () => run(suspend, "Suspending…", "Suspended. Nothing commits under it until it is resumed.");
    return form("filters", submit, field("Why suspend it", why), el("button", {}, "Suspend"));
  }

  /** @param {RootEpoch[]} roots @param {number} suspension */
  function resumeButton(roots, suspension) {
    const resume = () => call("Authority/Resume", { roots, suspension }, signal).then(() => 0);
    const go = button("Resume", () => run(resume, "Resuming…", "Resumed. The same tokens work again."));
    return el("div", "actions", go);
  }

  /** @param {Root} root */
  function show({ root, epoch, revocation }) {
    const live = revocation.state === "live" && session.mayRevoke();
    const now = live ? (revocation.suspension?.number ?? 0) : -1;
    if (now === drawn) return;
    drawn = now;
    if (!live || (spokenOf >= 0 && spokenOf !== now)) fill(outcome);
    const roots = [{ root, epoch }];
    fill(controls, live && card("Suspension", now > 0 ? resumeButton(roots, now) : suspendForm(roots)));
  }
  return { elements: [controls, outcome], show };
}
