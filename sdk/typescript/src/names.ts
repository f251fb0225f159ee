// Derives a carrier's name from what the program calls it.
// A changed derivation revives stopped agents whose work is retried across an upgrade. sdk/vectors/names.json pins it.
import { createHash } from "node:crypto";

/** The digest tells apart names that look the same here. It is the one that 0.7.0 gave to a name's first use. */
export function taskName(name: string): string {
  return `${printable(name).slice(0, 100)} ${digest("", name, 1).slice(0, 12)}`;
}

export function jobName(name: string, id: string): string {
  return `${printable(name).slice(0, 90)} ${digest(name, id)}`;
}

export function digest(...parts: (string | number)[]): string {
  return createHash("sha256").update(JSON.stringify(parts)).digest("hex").slice(0, 32);
}

function printable(name: string): string {
  return name.replace(/[^ -~]/g, "?");
}
