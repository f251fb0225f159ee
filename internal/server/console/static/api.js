// Calls to the node that served the page. The key lives in this tab's session storage, and leaves only in a header.

/** @import {Calls, Root, RootFilter} from "./messages.js" */

const KEY_ITEM = "rootfence.key";
const NAME_ITEM = "rootfence.name";
const REVOKER_ITEM = "rootfence.revoker";
// A node retries through a failover for 5 s, so this is reached only if the node itself is silent.
const TIMEOUT_MS = 20_000;
const PAGE_LIMIT = 1000;
const PASSING = ["STALE_VIEW", "UNAVAILABLE", "OVERLOADED", "OUTCOME_UNKNOWN"];

export const session = {
  key: () => sessionStorage.getItem(KEY_ITEM) ?? "",
  name: () => sessionStorage.getItem(NAME_ITEM) ?? "",
  /** It only decides what is offered. The node checks every call. */
  mayRevoke: () => sessionStorage.getItem(REVOKER_ITEM) !== "false",
  /** @param {string} key @param {string} name @param {boolean} mayRevoke */
  begin(key, name, mayRevoke) {
    sessionStorage.setItem(KEY_ITEM, key);
    sessionStorage.setItem(NAME_ITEM, name);
    sessionStorage.setItem(REVOKER_ITEM, String(mayRevoke));
  },
  end: () => sessionStorage.clear(),
};

export const requestId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

export class ApiError extends Error {
  /** @param {string} reason @param {string} message */
  constructor(reason, message) {
    super(message);
    this.reason = reason;
  }
}

/** @param {unknown} error @param {string[]} reasons */
export const hasReason = (error, ...reasons) => error instanceof ApiError && reasons.includes(error.reason);

/** Reports that trying again may succeed. @param {unknown} error */
export const isPassing = (error) => hasReason(error, ...PASSING);

/**
 * @template {keyof Calls} Method
 * @param {Method} method @param {Calls[Method][0]} request @param {AbortSignal} signal
 * @returns {Promise<Calls[Method][1]>}
 */
export async function call(method, request, signal, key = session.key()) {
  let response;
  let body;
  try {
    response = await fetch(`../rootfence.v1.${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${key}` },
      body: JSON.stringify(request),
      credentials: "omit",
      redirect: "error",
      signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]),
    });
    body = await response.json();
  } catch {
    signal.throwIfAborted();
    throw new ApiError(
      "OUTCOME_UNKNOWN",
      "This node did not answer. If it stays silent, open the console on another authority node.",
    );
  }
  if (!response.ok) {
    throw new ApiError(
      response.headers.get("Rootfence-Reason") ?? "OUTCOME_UNKNOWN",
      body.message ?? `HTTP ${response.status}`,
    );
  }
  return body;
}

/**
 * Returns that many roots, or all that are left. One reply may be short, or empty, and still have a next.
 * @param {RootFilter & {similar?: boolean, revocable?: boolean}} filter @param {string} pageToken @param {number} wanted @param {AbortSignal} signal
 */
export async function listRoots(filter, pageToken, wanted, signal) {
  /** @type {Root[]} */
  const roots = [];
  let [next, undecided, notRevocable] = [pageToken, 0, 0];
  do {
    const pageSize = Math.min(wanted - roots.length, PAGE_LIMIT);
    const page = await call("Authority/ListRoots", { ...filter, ignoreCase: true, pageSize, pageToken: next }, signal);
    roots.push(...page.roots);
    next = page.nextPageToken;
    undecided += page.undecided;
    notRevocable += page.notRevocable;
  } while (next && roots.length < wanted);
  return { roots, next, undecided, notRevocable };
}

/** Reads labels as the command line does. @param {string} text @param {AbortSignal} signal */
export const parseLabels = async (text, signal) =>
  (await call("Authority/ParseLabels", { text: refuseSecret(text) }, signal)).labels;

// Nothing shorter gives access, and a name may well have such a prefix in it.
const SECRET = /(rft1_|rfk_)[\w.~-]{31,}[\w-]/g;

/** Leaves only the prefix of each token and key, as the node does in a reason. @param {string} text */
export const redact = (text) => text.replace(SECRET, "$1…");

/** Returns text that is about to go into the address, unless it has a token or a key. @param {string} text */
export function refuseSecret(text) {
  if (redact(text) === text) return text;
  throw new Error("This has a token or an API key in it. Search for a token by id, and for a key by its name.");
}
