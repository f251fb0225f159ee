// Numbers and times, in words.

const NUMBERS = new Intl.NumberFormat("en");

/** @param {number | string} n */
export const number = (n) => NUMBERS.format(Number(n));

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number | string} milliseconds */
export function duration(milliseconds) {
  const ms = Number(milliseconds);
  if (ms < 1000) return `${ms} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  if (ms < 7_200_000) return `${Math.floor(ms / 60_000)} min`;
  return `${number(Math.floor(ms / 3_600_000))} h`;
}

/** @param {string} rfc3339 in UTC */
export const time = (rfc3339) => `${rfc3339.slice(0, 19).replace("T", " ")} UTC`;
