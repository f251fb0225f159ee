// The one way in which anything reaches the page. A string only ever becomes a text node.

/** @typedef {Node | string | false | undefined} Child */

// Characters that are invisible, or reorder their neighbours, could make one root look like another.
const UNSEEN = /[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu;

/** @param {string} text */
const printable = (text) => text.replace(UNSEEN, (c) => `\\u{${c.codePointAt(0)?.toString(16)}}`);

/** Replaces an element's children. @param {Element} parent @param {(Child | Child[])[]} children */
export function fill(parent, ...children) {
  const nodes = document.createDocumentFragment();
  for (const child of children.flat()) {
    if (child) nodes.append(typeof child === "string" ? printable(child) : child);
  }
  parent.replaceChildren(nodes);
}

/**
 * Makes an element, with a class or with properties.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string | Partial<HTMLElementTagNameMap[Tag]>} properties @param {(Child | Child[])[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, properties = {}, ...children) {
  const element = Object.assign(
    document.createElement(tag),
    typeof properties === "string" ? { className: properties } : properties,
  );
  fill(element, ...children);
  return element;
}
