// The delegation tree of a manifest or a certificate, with folding, a search, and a filter for each bucket.

/** @import {Activity, Bucket, Carrier, CarrierActivity, RootEpoch} from "./messages.js" */
/** @import {Line} from "./outline.js" */
import { counts, lastCall } from "./activity.js";
import { el, fill, refill } from "./dom.js";
import { number } from "./format.js";
import { address, epochParameters } from "./links.js";
import { MAX_INDENT, matching, outline, unfolded } from "./outline.js";
import { fate, hasStopped, holderAndFate, isCutEverywhere, keeperOf } from "./report.js";
import { badge, button, empty, listing, mark, muted, named, rootLink, row, status, TONES } from "./widgets.js";

const FIRST_ROWS = 200;
// A tree that fits on a screen needs no search.
const SEARCH_FROM = 20;

/** @type {[Bucket, string][]} */
const BUCKETS = [
  ["accepted-before-cut", "Acted, and can never act again"],
  ["rejected", "Made no effect, and never can"],
  ["rebound", "Another root held it at the cut"],
  ["indeterminate", "What it did is not known"],
];

/** Says why a carrier is not known to have stopped. @param {Carrier} carrier */
export function outcome(carrier) {
  const [why, keeper] = [carrier.why && `${carrier.why}; `, keeperOf(carrier.id)];
  if (carrier.reboundTo) return [why, "rebound to ", ...holderAndFate(carrier.id, carrier)];
  return keeper && carrier.bucket === "indeterminate" ? [why, "it ", ...fate(keeper)] : carrier.why;
}

class Tree {
  /** @type {Line[]} */
  lines = [];
  /** The reader's choices, by carrier id. @type {Map<string, boolean>} */
  opened = new Map();
  /** What each carrier of a live root has done. @type {Map<string, CarrierActivity>} */
  done = new Map();
  /** Some services have not answered, so a carrier may have done more. */
  partial = false;
  /** The id of the one carrier to show, with its ancestors. */
  only = "";
  /** @type {RootEpoch} */
  epoch = { root: "", epoch: 0 };
  /** @type {Bucket | undefined} */
  bucket;
  legend = el("div", "legend slot");
  search = el("input", {
    type: "search",
    placeholder: "Find a carrier by name or id",
    ariaLabel: "Find a carrier",
    oninput: () => this.draw(),
  });
  searchRow = el("div", "filters", this.search);
  body = el("div", "tree");
  showLines = listing(
    ["Carrier", "Id", "Status", "Known effects", "Note"],
    (/** @type {Line} */ line) => this.row(line),
    FIRST_ROWS,
  );

  showLiveLines = listing(
    ["Carrier", "Id", "Status", "Calls", "Last call"],
    (/** @type {Line} */ line) => this.row(line),
    FIRST_ROWS,
  );

  /** @param {Carrier[]} carriers @param {Activity} [activity] */
  show(carriers, activity) {
    if (activity) {
      this.done = new Map(activity.carriers.map((carrier) => [carrier.id, carrier]));
      this.partial = activity.unreachable.length > 0;
    }
    if (carriers.length === 0) return [empty("No carriers", "Nothing was spawned under this epoch, or rebound to it.")];
    this.lines = outline(carriers);
    fill(this.legend, carriers[0]?.bucket && BUCKETS.map(([bucket, meaning]) => this.bucketButton(bucket, meaning)));
    this.draw();
    return [this.legend, carriers.length > SEARCH_FROM && this.searchRow, this.body];
  }

  /** @param {Bucket} bucket @param {string} meaning */
  bucketButton(bucket, meaning) {
    const total = this.lines.filter(({ carrier }) => carrier.bucket === bucket).length;
    const choice = el(
      "button",
      { type: "button", className: TONES[bucket], ariaPressed: String(this.bucket === bucket) },
      el("span", {}, mark(TONES[bucket]), el("strong", {}, number(total)), ` ${bucket}`),
      muted(meaning),
    );
    choice.classList.toggle("none", total === 0);
    choice.onclick = () => {
      this.bucket = this.bucket === bucket ? undefined : bucket;
      for (const other of this.legend.children) other.ariaPressed = String(other === choice && this.bucket === bucket);
      this.draw();
    };
    return choice;
  }

  get filtered() {
    return this.bucket !== undefined || this.search.value !== "" || this.only !== "";
  }

  /** A large tree starts folded, except for a line that everything descends from. @param {Line} line */
  isOpen({ carrier, depth, below }) {
    return (
      this.opened.get(carrier.id) ??
      (this.lines.length <= FIRST_ROWS || (depth === 0 && below === this.lines.length - 1))
    );
  }

  draw() {
    const text = this.search.value.toLowerCase();
    /** @param {Carrier} carrier */
    const matches = ({ bucket, name, id }) =>
      (!this.only || id === this.only) &&
      (!this.bucket || bucket === this.bucket) &&
      (name.toLowerCase().includes(text) || id.toLowerCase().includes(text));
    const lines = this.filtered ? matching(this.lines, matches) : unfolded(this.lines, (line) => this.isOpen(line));
    const show = this.lines[0]?.carrier.bucket ? this.showLines : this.showLiveLines;
    refill(
      this.body,
      lines.length > 0 ? show(lines) : empty("No carrier matches", "Clear the search, or the chosen bucket."),
    );
  }

  /** @param {Line} line */
  toggle(line) {
    const open = this.isOpen(line);
    const { id, name } = line.carrier;
    const toggle = button(
      "",
      () => {
        this.opened.set(id, !open);
        this.draw();
        document.getElementById(toggle.id)?.focus();
      },
      "toggle",
    );
    return Object.assign(toggle, { id: `toggle ${id}`, ariaExpanded: String(open), ariaLabel: `Children of ${name}` });
  }

  /** @param {Line} line */
  row(line) {
    const { carrier, parent, depth } = line;
    const foldable = line.below > 0 && !this.filtered;
    const branch = el(
      "div",
      "branch",
      foldable ? this.toggle(line) : el("span", "toggle"),
      el(
        "span",
        {},
        named(carrier.name),
        " ",
        muted(
          carrier.kind,
          !parent && carrier.parent && ", adopted",
          parent && depth >= MAX_INDENT && [", under ", named(parent.carrier.name)],
        ),
        foldable && !this.isOpen(line) && foldedCounts(line),
      ),
    );
    const state = [
      ...(carrier.bucket ? [status(carrier.bucket)] : liveBadges(carrier)),
      carrier.stop && rootLink({ root: carrier.stop, epoch: 1 }),
      carrier.finished && badge("calm", "finished"),
      carrier.ended && badge("calm", `${carrier.ended} earlier`),
      carrier.amended && badge("caution", "amended"),
    ];
    const done = this.done.get(carrier.id);
    const none = carrier.shared ? "none under this epoch" : "none";
    const cells = carrier.bucket
      ? [number(carrier.accepted ?? 0), carrier.bucket === "rejected" ? muted("made no effect") : outcome(carrier)]
      : [done && counts(done, none, this.partial), done && lastCall(done)];
    const href = address("root", [...epochParameters([this.epoch]), ["carrier", carrier.id]]);
    const id = carrier.bucket ? named(carrier.id) : el("a", { href }, named(carrier.id));
    const element = row(branch, el("code", {}, id), state, ...cells);
    element.style.setProperty("--depth", String(Math.min(depth, MAX_INDENT)));
    element.className = carrier.bucket ? TONES[carrier.bucket] : "calm";
    return element;
  }
}

/** A carrier is plainly "revoked" only once it is known that nothing of it can land. @param {Carrier} carrier */
function liveBadges({ id, stop, stopState, shared, finished }) {
  // A finish fences nothing.
  if (!stop && finished) return [muted(shared ? "shared, not revoked " : "not revoked ")];
  if (!stop) return [badge("calm", shared ? "live, shared" : "live")];
  if (shared && !isCutEverywhere(id)) {
    const keeper = keeperOf(id);
    return [badge("moved", "revoked here"), el("div", {}, keeper ? fate(keeper) : "may still act under another root")];
  }
  const isQuiet = stopState === "acknowledged" && (!shared || hasStopped(id));
  const tone = stopState === "forced" ? "bad" : "waiting";
  return [badge("caution", "revoked"), !isQuiet && badge(tone, "effects may still land")];
}

/** A fold never hides that something below it runs on, or is not known. @param {Line} line */
const foldedCounts = ({ below, rebound, indeterminate }) => [
  muted(`, ${number(below)} below `),
  rebound > 0 && badge(TONES.rebound, `${number(rebound)} rebound`),
  indeterminate > 0 && badge(TONES.indeterminate, `${number(indeterminate)} indeterminate`),
];

/**
 * Returns the function that shows one epoch's carriers, and keeps the reader's folds and filters between calls.
 * @param {string} only a carrier's id, or "" @param {RootEpoch} epoch
 */
export function carrierTree(only, epoch) {
  const tree = Object.assign(new Tree(), { only, epoch });
  return tree.show.bind(tree);
}
