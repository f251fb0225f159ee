// A page's whole state is in its address, so it can be reloaded and shared. Opening an address never changes anything.

/** @import {RootEpoch, RootFilter} from "./messages.js" */

/** @typedef {[name: string, value: string]} Parameter */

/** @param {string} page @param {Parameter[]} parameters */
export function address(page, parameters = []) {
  const query = new URLSearchParams(parameters.filter(([, value]) => value !== "")).toString();
  return `#/${page}${query && "?"}${query}`;
}

/** @param {RootEpoch[]} epochs @returns {Parameter[]} */
export const epochParameters = (epochs) =>
  epochs.flatMap(({ root, epoch }) => [
    ["root", root],
    ["epoch", String(epoch)],
  ]);

/** Epoch 0 means the newest. @param {URLSearchParams} query @returns {RootEpoch[]} */
export function readEpochs(query) {
  const epochs = query.getAll("epoch");
  return query.getAll("root").map((root, i) => {
    const epoch = epochs[i] ?? "0";
    if (!/^\d{1,10}$/.test(epoch)) throw new Error(`The epoch "${epoch}" is no number. Check the address.`);
    return { root, epoch: Number(epoch) };
  });
}

/** @param {RootFilter} filter @returns {Parameter[]} */
export function filterParameters({ contains, issuer, labels, states }) {
  /** @type {Parameter[]} */
  const parameters = [
    ["contains", contains],
    ["issuer", issuer],
    ["states", states.join(",")],
  ];
  for (const [name, value] of Object.entries(labels)) parameters.push(["label", name], ["value", value]);
  return parameters;
}

/** @param {URLSearchParams} query @returns {RootFilter} */
export function readFilter(query) {
  const values = query.getAll("value");
  return {
    contains: query.get("contains") ?? "",
    issuer: query.get("issuer") ?? "",
    labels: Object.fromEntries(query.getAll("label").map((name, i) => [name, values[i] ?? ""])),
    states: query.get("states")?.split(",") ?? [],
  };
}

/** Reports that the filter picks roots by something other than their state. @param {RootFilter} filter */
export const selects = ({ contains, issuer, labels }) =>
  contains !== "" || issuer !== "" || Object.keys(labels).length > 0;

/** Opens an address, afresh if it is the current one. @param {string} hash */
export function go(hash = location.hash) {
  if (hash === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = hash;
}
