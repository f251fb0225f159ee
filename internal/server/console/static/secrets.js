// Keeps a pasted token or API key out of the address, and so out of the browser's history.

import { fromBase64 } from "./download.js";

// A token's claims begin with its cluster, generation and key. Then come a slot of two bytes, the length of the
// root's id, that id, the epoch and the carrier's ordinal. See packages token and ident.
const HEADER_BYTES = 12;

/** Returns the id of a token's carrier or epoch, a mere prefix for a damaged secret, and other text as it is. @param {string} text */
export function withoutSecret(text) {
  const [, prefix, claims] = /\b(rft\d_|rfk_)([\w-]{8,})/.exec(text) ?? [];
  if (!prefix || !claims) return text;
  try {
    const key = fromBase64(claims.replaceAll("-", "+").replaceAll("_", "/")).slice(HEADER_BYTES);
    const end = 3 + (key[2] ?? 0);
    const numbers = new DataView(key.buffer, end);
    const [epoch, ordinal] = [numbers.getUint32(0), numbers.getUint32(4)];
    return `${new TextDecoder().decode(key.slice(3, end))}/${epoch}${ordinal ? `/${ordinal}` : ""}`;
  } catch {
    return prefix;
  }
}
