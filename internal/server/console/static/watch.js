// Keeps a page current, and says so when it cannot.

import { isPassing } from "./api.js";
import { el, fill } from "./dom.js";
import { time } from "./format.js";
import { failure, notice } from "./widgets.js";

// After this long without an answer, what the page shows may no longer be true.
export const LATE_MS = 3000;
const RETRY_MS = 2000;

/**
 * Calls refresh until it returns true or the page is left. A passing error is shown above the old
 * content and retried; any other is thrown.
 * @param {HTMLElement} page @param {AbortSignal} signal @param {number} intervalMs @param {() => Promise<boolean>} refresh
 */
export async function watch(page, signal, intervalMs, refresh) {
  const warning = el("div", "slot");
  page.prepend(warning);
  const content = () => Array.from(page.children, (part) => (part === warning ? "" : part.textContent)).join("");
  const blank = content();
  let loaded = false;
  let shows = new Date();
  let tookBefore = 0;
  // A first refresh that fails halfway may have drawn a part of the page.
  const title = () =>
    loaded || content() !== blank
      ? `This page is out of date: it shows ${time(shows.toISOString())}. Trying again.`
      : "Nothing could be loaded yet. Trying again.";
  const warnOfSlowness = () => fill(warning, notice("bad", title(), "The node is slow to answer."));
  while (!signal.aborted) {
    const [began, asked] = [performance.now(), new Date()];
    const late = setTimeout(warnOfSlowness, LATE_MS);
    try {
      const finished = await refresh();
      fill(warning);
      if (finished) return;
      loaded = true;
      shows = asked;
    } catch (error) {
      if (!isPassing(error)) throw error;
      fill(warning, failure(title(), error));
    } finally {
      clearTimeout(late);
    }
    // Resting as long as each refresh takes keeps large ones from occupying the node. A single slow one was a stall.
    const took = performance.now() - began;
    const rest = Math.max(intervalMs, Math.min(took, tookBefore));
    tookBefore = took;
    if (rest > intervalMs + LATE_MS && !warning.hasChildNodes()) warnOfSlowness();
    await new Promise((resume) => setTimeout(resume, rest));
  }
}

/**
 * Returns what a page needs before it can begin, and tries for as long as watch would.
 * @template Value
 * @param {HTMLElement} page @param {AbortSignal} signal @param {() => Promise<Value>} read @returns {Promise<Value>}
 */
export async function load(page, signal, read) {
  /** @type {Value | undefined} */
  let value;
  await watch(page, signal, RETRY_MS, async () => {
    value = await read();
    return true;
  });
  signal.throwIfAborted();
  return /** @type {Value} */ (value);
}

/** Returns a function that draws a value only if it differs from the last, so that focus and selection survive a refresh. */
export function onChange() {
  let drawn = "";
  /** @param {unknown} value @param {() => void | Promise<void>} draw */
  async function update(value, draw) {
    const spelt = JSON.stringify(value);
    if (spelt === drawn) return;
    const focused = document.activeElement;
    await draw();
    drawn = spelt;
    // A control that a drawing keeps has still left the page for a moment.
    if (document.activeElement === document.body && focused instanceof HTMLElement)
      focused.focus({ preventScroll: true });
  }
  return update;
}
