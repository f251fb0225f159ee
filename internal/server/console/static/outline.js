// A manifest as the lines of an outline. Nothing here recurses, since one chain may be as long as the manifest.

/** @import {Carrier} from "./messages.js" */

/**
 * @typedef {object} Line
 * @property {Carrier} carrier
 * @property {Line | undefined} parent
 * @property {number} depth
 * @property {number} below how many lines after this one descend from it
 * @property {number} rebound how many of those are rebound
 * @property {number} indeterminate and how many are indeterminate
 */

// Lines deeper than this are indented no further.
export const MAX_INDENT = 12;

/** Puts each carrier before its descendants. One whose parent is in another manifest goes at the top. @param {Carrier[]} carriers */
export function outline(carriers) {
  const ids = new Set(carriers.map(({ id }) => id));
  const children = Map.groupBy(carriers, ({ parent }) => (ids.has(parent) ? parent : ""));
  /** @type {Line[]} */
  const lines = [];
  /** @type {Line[]} */
  const waiting = [];
  /** @param {Line | undefined} parent */
  function queueChildren(parent) {
    for (const carrier of children.get(parent?.carrier.id ?? "")?.toReversed() ?? []) {
      waiting.push({ carrier, parent, depth: parent ? parent.depth + 1 : 0, below: 0, rebound: 0, indeterminate: 0 });
    }
  }
  queueChildren(undefined);
  for (let line = waiting.pop(); line; line = waiting.pop()) {
    lines.push(line);
    queueChildren(line);
  }
  for (const { parent, carrier, below, rebound, indeterminate } of lines.toReversed()) {
    if (!parent) continue;
    parent.below += below + 1;
    parent.rebound += rebound + Number(carrier.bucket === "rebound");
    parent.indeterminate += indeterminate + Number(carrier.bucket === "indeterminate");
  }
  return lines;
}

/** Returns the lines that have no folded ancestor. @param {Line[]} lines @param {(line: Line) => boolean} isOpen */
export function unfolded(lines, isOpen) {
  let next = 0;
  return lines.filter((line, i) => {
    if (i < next) return false;
    if (!isOpen(line)) next = i + line.below + 1;
    return true;
  });
}

/**
 * Returns the lines that match, with their ancestors as far as indentation shows them.
 * @param {Line[]} lines @param {(carrier: Carrier) => boolean} matches
 */
export function matching(lines, matches) {
  /** @type {Set<Line | undefined>} */
  const ancestors = new Set();
  for (const line of lines.toReversed()) {
    if (ancestors.has(line) || matches(line.carrier)) ancestors.add(line.parent);
  }
  return lines.filter((line) => matches(line.carrier) || (ancestors.has(line) && line.depth < MAX_INDENT));
}
