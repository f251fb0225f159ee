// Keeps a pasted token or API key out of the address, and so out of the browser's history.

import { call } from "./api.js";
import { fromBase64 } from "./download.js";

// A token's claims begin with its cluster, generation and key. Then come a slot of two bytes, the length of the
// root's id, that id, the epoch and the carrier's ordinal. See packages token and ident.
const HEADER_BYTES = 12;

/**
 * Returns the id of a token's carrier or epoch, a mere prefix for a damaged secret, and other text as it is.
 * It refuses a token of another cluster, whose root's id may mean another root in this one.
 * @param {string} text @param {AbortSignal} signal
 */
export async function withoutSecret(text, signal) {
  const [[, prefix, claims] = [], ...more] = text.matchAll(/(rft\d_|rfk_)([\w-]{8,})/g);
  if (!prefix || !claims) return text;
  if (more.length > 0) throw new Error("This has several tokens or keys. Search for one at a time.");
  const token = prefix !== "rfk_" && readClaims(claims);
  if (!token) return prefix;
  const { map } = await call("Cluster/GetMap", {}, signal);
  if (token.cluster === map.clusterId) return token.id;
  throw new Error(`This token is of the cluster ${token.cluster}. Open that cluster's console.`);
}

/** @param {string} claims */
function readClaims(claims) {
  try {
    const bytes = fromBase64(claims.replaceAll("-", "+").replaceAll("_", "/"));
    const key = bytes.slice(HEADER_BYTES);
    const end = 3 + (key[2] ?? 0);
    const numbers = new DataView(key.buffer, end);
    const [epoch, ordinal] = [numbers.getUint32(0), numbers.getUint32(4)];
    return {
      cluster: new DataView(bytes.buffer).getBigUint64(0).toString(16).padStart(16, "0"),
      id: `${new TextDecoder().decode(key.slice(3, end))}/${epoch}${ordinal ? `/${ordinal}` : ""}`,
    };
  } catch {
    return undefined;
  }
}
