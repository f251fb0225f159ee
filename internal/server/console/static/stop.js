// Revokes one carrier and its descendants, and says of such a stop what it covers.

/** @import {Revocation, RootEpoch} from "./messages.js" */
import { ApiError, call, hasReason, redact, session } from "./api.js";
import { el, fill, refill } from "./dom.js";
import { familyReporter } from "./family.js";
import { count } from "./format.js";
import { address, epochParameters, go, readEpochs } from "./links.js";
import { progressView, rootsListing } from "./progress.js";
import { remember } from "./report.js";
import { onChange, watch } from "./watch.js";
import { button, card, failedChange, field, form, heading, named, notice, rootLink } from "./widgets.js";

const REFRESH_MS = 1000;

/** A seal names no carrier. @param {{carrier: string, name: string}} stop @param {number} carriers */
const stopped = ({ carrier, name }, carriers) =>
  carrier ? [named(name || carrier), ` and ${count(carriers - 1, "descendant")}`] : [count(carriers, "ended carrier")];

/** @param {Revocation} revocation */
const extent = ({ stop, carriers, root, epoch }) =>
  stop
    ? [...stopped(stop, carriers), ", under ", rootLink(stop), `, epoch ${stop.epoch}`]
    : ["All of ", rootLink({ root, epoch }), " is revoked already"];

/** @param {Revocation} revocation */
export const stopNotice = (revocation) =>
  Boolean(revocation.stop) &&
  notice(
    "calm",
    `This is ${revocation.stop?.carrier ? "the stop of one carrier" : "a seal"}, and no root's revoke.`,
    "It covers ",
    extent(revocation),
    ".",
    revocation.stop?.part && " The carrier has had other roots, and the state that is shown is that of its whole stop.",
  );

/** Follows the stops of a carrier that had several roots. @type {import("./main.js").Page} */
export async function stopPage(page, signal, query) {
  const request = { roots: readEpochs(query), carrier: query.get("carrier") ?? "" };
  const body = el("div", "stack", el("p", "loading", "Loading…"));
  const [progress, showCuts, update] = [progressView(), rootsListing(), onChange()];
  const narrow = familyReporter(request.carrier, signal);
  fill(page, heading(["Stop of ", named(request.carrier)]), body);
  await watch(page, signal, REFRESH_MS, async () => {
    const report = remember(await call("Authority/GetStopReport", request, signal));
    const cuts = report.revocations;
    if (cuts.some(({ state }) => state === "live")) throw new Error("The address names a live root, and not a stop.");
    const own = await narrow(report);
    await update([report, own], () =>
      refill(
        body,
        notice("calm", "This is the stop of one carrier, and no root's revoke.", "It covers:", extents(cuts)),
        progress(own.revocations, own),
        card("Certificates", showCuts(cuts)),
      ),
    );
    return false;
  });
}

/** @param {Revocation[]} cuts */
const extents = (cuts) => cuts.map((cut) => el("div", {}, extent(cut)));

/** A root's own page would not look for the carrier's descendants. @param {string} carrier @param {Revocation[]} cuts */
const pageOf = (carrier, cuts) =>
  cuts.length === 1 && cuts[0]?.stop
    ? address("root", epochParameters(cuts))
    : address("stop", [["carrier", carrier], ...epochParameters(cuts)]);

/** A stop under a root that had finished or expired goes into the audit log. @param {Revocation} cut @param {string} given */
const recordsReason = ({ revokedBy, reason }, given) =>
  (revokedBy === session.name() && reason === given) || revokedBy === "(itself)" || revokedBy === "(expiry)";

/** Returns the epochs whose authority the cuts withdraw. @param {Revocation[]} cuts @returns {RootEpoch[]} */
const epochsBehind = (cuts) => cuts.map((cut) => cut.stop ?? cut).map(({ root, epoch }) => ({ root, epoch }));

/**
 * Returns the function that offers a carrier's stop in the slot, or withdraws the offer. The first click only shows
 * what would stop. The second names the epochs that were shown, and the node refuses it if the carrier has another.
 * @param {HTMLElement} slot @param {string} carrier @param {AbortSignal} signal
 */
export function stopControls(slot, carrier, signal) {
  const [controls, problem] = [el("fieldset", "stack"), el("div", "slot")];
  const why = el("input", { required: true, pattern: ".*\\S.*", maxLength: 256 });
  const look = async () => (await call("Authority/RevokeCarrier", { carrier, dryRun: true }, signal)).revocations;

  /** @param {() => Promise<void>} step */
  async function run(step) {
    if (controls.disabled) return;
    controls.disabled = true;
    fill(problem);
    try {
      await step();
    } catch (error) {
      if (signal.aborted) return;
      fill(problem, failedChange(error));
    }
    controls.disabled = false;
  }

  /** A node of release 0.6.0 refuses the field, so a second look stands in for it. @param {RootEpoch[]} onlyUnder */
  async function send(onlyUnder) {
    const request = { carrier, reason: why.value.trim(), waitMs: 0 };
    try {
      await call("Authority/RevokeCarrier", { ...request, onlyUnder }, signal);
    } catch (error) {
      if (!hasReason(error, "INVALID") || !String(error).includes("onlyUnder")) throw error;
      if (await hasOtherRoot(onlyUnder)) throw new ApiError("UNAVAILABLE", "the carrier was rebound meanwhile");
      await call("Authority/RevokeCarrier", request, signal);
    }
  }

  /** @param {RootEpoch[]} onlyUnder */
  async function stop(onlyUnder) {
    try {
      await send(onlyUnder);
    } catch (error) {
      if (hasReason(error, "UNAVAILABLE") && (await hasOtherRoot(onlyUnder))) {
        // The button goes, so that a second click cannot confirm what nobody has read.
        fill(controls, el("div", "actions", begin));
        return fill(
          problem,
          notice("caution", "This carrier was rebound since the preview.", "This click stopped nothing. Look again."),
        );
      }
      if (!hasReason(error, "PENDING", "FORCED")) throw error;
    }
    const cuts = await look();
    if (cuts.some((cut) => recordsReason(cut, redact(why.value.trim())))) return go(pageOf(carrier, cuts));
    fill(
      controls,
      el("div", "actions", el("a", { className: "button", href: pageOf(carrier, cuts) }, "Open the stop")),
    );
    fill(
      problem,
      notice("caution", "It was stopped already.", "Only the first reason is kept, so yours is not recorded."),
    );
  }

  /** @param {RootEpoch[]} shown */
  const hasOtherRoot = async (shown) =>
    epochsBehind(await look()).some(({ root, epoch }) => !shown.some((s) => s.root === root && s.epoch === epoch));

  async function preview() {
    const cuts = await look();
    const confirm = el("button", "danger", "Revoke for good");
    const later = "Every descendant that it spawns there before you confirm stops too.";
    fill(
      controls,
      notice(
        "caution",
        "This cannot be undone. Other carriers, and rebound descendants, run on.",
        extents(cuts),
        later,
      ),
      form("filters", () => run(() => stop(epochsBehind(cuts))), field("Why revoke it", why), confirm),
    );
  }

  const begin = button("Revoke this carrier…", () => run(preview));
  fill(controls, el("div", "actions", begin));
  const offer = card("Only this carrier", controls, problem);
  return (/** @type {boolean} */ stoppable) => {
    // A reason that is being typed, or a refusal, is not lost.
    const inUse = controls.disabled || why.isConnected || problem.hasChildNodes();
    refill(slot, (stoppable || inUse) && offer);
  };
}
