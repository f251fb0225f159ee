// What a live root's carriers have done and are doing, in words.

/** @import {Activity, CarrierActivity, Effect} from "./messages.js" */
/** @import {Tone} from "./widgets.js" */
import { el } from "./dom.js";
import { count, number, time } from "./format.js";
import { badge, card, empty, listing, muted, named, notice, row } from "./widgets.js";

const FIRST_ROWS = 10;

/** @type {Record<string, Tone>} */
const STATUS_TONES = { committed: "good", open: "waiting", unknown: "bad", abandoned: "bad" };

/** @param {Effect} effect */
const statusBadge = ({ status }) => badge(STATUS_TONES[status] ?? "plain", status.replace("_", " "));

/** @param {Effect} effect */
const operation = (effect) => (effect.operation ? named(effect.operation) : muted("key ", named(effect.key)));

/** @param {CarrierActivity} carrier @param {string} ifNone @param {boolean} partial some services are silent */
export function counts({ committed, unknown, abandoned, refused, read, notProcessed, openPermits }, ifNone, partial) {
  const made = Object.entries({ committed, unknown, abandoned, refused, read, "not processed": notProcessed })
    .filter(([, n]) => Number(n) > 0)
    .map(([outcome, n]) => `${number(n)} ${outcome}`);
  return [
    partial && made.length + openPermits > 0 && "at least ",
    made.length > 0 && `${made.join(", ")} `,
    openPermits > 0 && badge("waiting", `${number(openPermits)} open`),
    made.length + openPermits === 0 && muted(partial ? "not known" : ifNone),
  ];
}

/** @param {CarrierActivity} carrier */
export const lastCall = ({ latest: [effect] }) =>
  effect && [`${effect.service}: `, operation(effect), " ", statusBadge(effect), el("div", "muted", time(effect.time))];

/** Returns the function that shows the open calls, and the latest that have ended. */
export function activityView() {
  /** @type {Map<string, string>} */
  let names = new Map();
  /** @param {Effect} effect */
  const effectRow = (effect) =>
    row(
      el("span", "unbroken", time(effect.time)),
      named(names.get(effect.carrier) ?? effect.carrier),
      effect.service,
      operation(effect),
      statusBadge(effect),
    );
  const headers = ["Time", "Carrier", "Service", "Operation", "Status"];
  const [showOpen, showLatest] = [listing(headers, effectRow, FIRST_ROWS), listing(headers, effectRow, FIRST_ROWS)];
  return (/** @type {Activity} */ { carriers, open, latest, unreachable, shared, hiddenRoots }) => {
    names = new Map(carriers.map(({ id, name }) => [id, name]));
    const opened = carriers.reduce((sum, { openPermits }) => sum + openPermits, 0);
    const scope =
      hiddenRoots !== undefined ? "under the roots that hold it now" : shared > 0 ? "under this epoch" : "yet";
    const nothing = unreachable.length === 0 && !hiddenRoots && empty(`No effects ${scope}`, "No call has ended.");
    return [
      Boolean(hiddenRoots) &&
        notice(
          "caution",
          `Hidden from this key: the calls under ${count(hiddenRoots ?? 0, "other root")}.`,
          "An auditor's key sees them.",
        ),
      unreachable.length > 0 &&
        notice("bad", "Some effects are not shown, or counted.", `No answer from ${unreachable.join(", ")}.`),
      shared > 0 &&
        notice(
          "moved",
          `Not shown: the calls of ${count(shared, "shared carrier")} under other roots.`,
          "Search for a carrier's id to see them.",
        ),
      open.length > 0 && card(`Under way: ${count(opened, "call")}`, showOpen(open)),
      latest.length > 0 ? card("Latest effects", showLatest(latest)) : nothing && card("Latest effects", nothing),
    ];
  };
}
