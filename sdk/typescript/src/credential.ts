// A client's API key, or the file that has its key or token.
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { messageOf, RootfenceError } from "./errors.js";

/** How long a key is used before its file is read again. */
const freshMs = 1000;

/** Returns a function that gives the key to send now. */
export function credential(key: string, file: string | undefined): () => string {
  if (!/^[!-~]*$/.test(key)) {
    const message = "the API key has a space, a line break or another stray character; copy it again";
    throw new RootfenceError("INVALID", message);
  }
  if (file === undefined) return () => key;
  if (key) throw new RootfenceError("INVALID", "the client has both a key and a key file; give it one of them");
  const path = resolve(file);
  let [current, readAt] = [read(path), performance.now()];
  return () => {
    if (performance.now() - readAt >= freshMs) {
      readAt = performance.now();
      try {
        current = read(path);
      } catch {
        // A file that is being replaced may be missing or empty, and the last key is still good.
      }
    }
    return current;
  };
}

function read(path: string): string {
  try {
    const key = readFileSync(path, "utf8").trim();
    if (!/^[!-~]+$/.test(key)) throw new Error("it must have one key or token, and nothing else");
    return key;
  } catch (error) {
    throw new RootfenceError("INVALID", `the key file cannot be used: ${messageOf(error)}`);
  }
}
