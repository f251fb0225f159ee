// Saves bytes that the page holds as a file.

import { el } from "./dom.js";

const PATIENCE_MS = 60_000;

/** @param {string} text */
export function fromBase64(text) {
  const binary = atob(text);
  return new Uint8Array(binary.length).map((_, i) => binary.charCodeAt(i));
}

/** @param {BlobPart} content @param {string} type @param {string} name */
export function download(content, type, name) {
  const href = URL.createObjectURL(new Blob([content], { type }));
  el("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), PATIENCE_MS);
}
