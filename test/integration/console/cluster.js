// Plays the agents and the operator, through the API and the program, never through the console.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createHash, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

/** @typedef {{id: string, token: string}} Holder */

/** @type {{operatorKey: string, trustFile: string, nodes: {name: string, role: string, services?: string[], url: string, pid: number}[]}} */
export const cluster = JSON.parse(readFileSync(process.env.ROOTFENCE_CLUSTER ?? "", "utf8"));

/** @param {string} owner a service, or "authority" */
export const nodesOf = (owner) => cluster.nodes.filter((node) => node.role === owner || node.services?.includes(owner));

/**
 * Returns the reply, or the reason of a refusal that a retry would get too. Every request here is safe to repeat.
 * @param {string} method @param {object} request @returns {Promise<any>}
 */
export async function attempt(method, request, owner = "authority", key = cluster.operatorKey) {
  for (;;) {
    const response = await fetch(`${nodesOf(owner)[0]?.url}/rootfence.v1.${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${key}`, "Rootfence-Service": owner },
      body: JSON.stringify(request),
    });
    const body = await response.json();
    if (response.ok) return body;
    const refused = response.headers.get("Rootfence-Reason");
    if (![429, 503, 504].includes(response.status) || refused === "SUSPENDED") return { refused, ...body };
  }
}

/** @type {typeof attempt} */
export async function api(...request) {
  const reply = await attempt(...request);
  assert.equal(reply.refused, undefined, reply.message);
  return reply;
}

/** @param {string} root @param {string[]} services @param {Record<string, string>} labels @returns {Promise<Holder>} */
export const createRoot = (root, services, labels = {}, key = cluster.operatorKey) =>
  api("Authority/CreateRoot", { root, services, labels }, "authority", key);

/** @param {Holder} parent @param {string[]} names @param {string} kind @param {string[]} services @returns {Promise<Holder[]>} */
export const spawnAll = async ({ token }, names, kind, services) =>
  (await api("Authority/Spawn", { token, carriers: names.map((name) => ({ name, kind, services })) })).carriers;

/** @param {Holder} parent @param {string} name @param {string} kind @param {string[]} services */
export const spawn = async (parent, name, kind, services) =>
  (await spawnAll(parent, [name], kind, services))[0] ?? assert.fail();

/** @param {Holder} carrier */
export const openTicket = ({ token }) =>
  attempt("Sink/Commit", { token, key: randomUUID(), payload: btoa("hello") }, "tickets");

/** Opens a permit at crm. @param {Holder} carrier @param {string} key @param {string} [operation] @returns {Promise<{permit: string, attemptId: string}>} */
export const admit = ({ token }, key, operation) =>
  api(
    "Sink/Admit",
    { token, key, operation, holder: randomUUID(), payloadDigest: createHash("sha256").update(key).digest("base64") },
    "crm",
  );

/** @param {{permit: string}} admitted @param {string} outcome */
export const settle = ({ permit }, outcome) => api("Sink/Settle", { permit, outcome, upstreamFinished: true }, "crm");

/** @param {Holder} carrier @param {string} toRoot */
export const rebind = ({ id }, toRoot) => api("Authority/Rebind", { carriers: [id], toRoot, toEpoch: 1 });

/** @param {string} root */
export const revoke = (root) => api("Authority/Revoke", { roots: [{ root, epoch: 1 }] });

/** @param {string} root @returns {Promise<string>} */
export const stateOf = async (root) => (await api("Authority/GetRevocation", { root })).state;

/** @param {string} name @param {string} role @returns {Promise<string>} */
export const createKey = async (name, role) => (await api("Cluster/CreateKey", { name, roles: [role] })).secret;

/** Returns the exit status of rootfence verify. @param {string} file */
export const verify = (file) =>
  spawnSync(process.env.ROOTFENCE_PROGRAM ?? "", ["verify", file, "--trust", cluster.trustFile]).status;

/** Keeps nodes stopped while something is done. @param {{pid: number}[]} nodes @param {() => Promise<void>} meanwhile */
export async function whilePaused(nodes, meanwhile) {
  for (const { pid } of nodes) process.kill(pid, "SIGSTOP");
  try {
    await meanwhile();
  } finally {
    for (const { pid } of nodes) process.kill(pid, "SIGCONT");
  }
}
