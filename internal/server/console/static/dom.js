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

/** Somebody holds each of these, and will draw into it again, so none may stand in for another. @type {WeakSet<Node>} */
const refilled = new WeakSet();

/**
 * Is fill for a refresh: it changes only what differs, so that selection, focus and scroll stay.
 * @param {Element} parent @param {(Child | Child[])[]} children
 */
export function refill(parent, ...children) {
  const nodes = children.flat().flatMap((child) => {
    if (!child) return [];
    return typeof child === "string" ? new Text(printable(child)) : child;
  });
  refilled.add(parent);
  updateChildren(parent, nodes);
}

/** @param {Element} parent @param {Node[]} nodes */
function updateChildren(parent, nodes) {
  for (const [i, node] of nodes.entries()) {
    const old = parent.childNodes[i];
    if (old === node) continue;
    if (!old || node.parentNode === parent || nodes.includes(old)) parent.insertBefore(node, old ?? null);
    else if (!update(old, node)) parent.replaceChild(node, old);
  }
  while (parent.childNodes.length > nodes.length) parent.lastChild?.remove();
}

/** Makes a node like another of its kind, and reports whether it could. @param {Node} old @param {Node} node */
function update(old, node) {
  if (old instanceof Text && node instanceof Text) {
    if (old.data !== node.data) old.data = node.data;
    return true;
  }
  if (!(old instanceof HTMLElement && node instanceof HTMLElement)) return false;
  if (refilled.has(old) || refilled.has(node)) return false;
  if (old.tagName !== node.tagName || old.className !== node.className) return false;
  for (const name of new Set([...old.getAttributeNames(), ...node.getAttributeNames()])) {
    const value = node.getAttribute(name);
    if (value === null) old.removeAttribute(name);
    // The page's policy allows styles only through the object model.
    else if (name === "style") old.style.cssText = value;
    else if (value !== old.getAttribute(name)) old.setAttribute(name, value);
  }
  old.onclick = node.onclick;
  updateChildren(old, [...node.childNodes]);
  return true;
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
