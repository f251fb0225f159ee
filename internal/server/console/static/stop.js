// Revokes one carrier and its descendants, and says of such a stop what it covers.

/** @import {Revocation, RootEpoch} from "./messages.js" */
import { call, hasReason, isPassing } from "./api.js";
import { el, fill } from "./dom.js";
import { count } from "./format.js";
import { address, epochParameters, go } from "./links.js";
import { button, card, failure, field, form, named, notice, rootLink } from "./widgets.js";

/** A seal names no carrier. @param {string} name @param {number} carriers */
const stopped = (name, carriers) =>
  name ? [named(name), ` and ${count(carriers - 1, "descendant")}`] : [count(carriers, "ended carrier")];

/** @param {Revocation} revocation */
const extent = ({ stop, carriers, root, epoch }) =>
  stop
    ? [...stopped(stop.name, carriers), ", under ", rootLink(stop), `, epoch ${stop.epoch}`]
    : ["All of ", rootLink({ root, epoch }), " is revoked already"];

/** @param {Revocation} revocation */
export const stopNotice = (revocation) =>
  Boolean(revocation.stop) &&
  notice(
    "calm",
    `This is ${revocation.stop?.name ? "the stop of one carrier" : "a seal"}, and no root's revoke.`,
    "It covers ",
    extent(revocation),
    ".",
  );

/** @param {RootEpoch[]} cuts */
const pageOf = (cuts) => address(cuts.length === 1 ? "root" : "revoke", epochParameters(cuts));

/** The first click only shows what would stop. @param {string} carrier @param {AbortSignal} signal */
export function stopControls(carrier, signal) {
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
      fill(problem, failure(isPassing(error) ? "It is not confirmed. It is safe to try again." : "Refused.", error));
    }
    controls.disabled = false;
  }

  async function stop() {
    try {
      await call("Authority/RevokeCarrier", { carrier, reason: why.value.trim(), waitMs: 0 }, signal);
    } catch (error) {
      if (!hasReason(error, "PENDING", "FORCED")) throw error;
    }
    go(pageOf(await look()));
  }

  async function preview() {
    const lines = (await look()).map((revocation) => el("div", {}, extent(revocation)));
    const confirm = el("button", "danger", "Revoke for good");
    fill(
      controls,
      notice("caution", "This cannot be undone. Other carriers, and rebound descendants, run on.", lines),
      form("filters", () => run(stop), field("Why revoke it", why), confirm),
    );
  }

  const begin = button("Revoke this carrier…", () => run(preview));
  fill(controls, el("div", "actions", begin));
  return card("Only this carrier", controls, problem);
}
