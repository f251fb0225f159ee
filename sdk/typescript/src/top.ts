// The busiest callers of the last minute, and their JSON form.
import type { Json } from "./messages.js";
import { count, list, text } from "./roots.js";

/** Which calls are counted, and how the lists are ordered. */
export interface TopFilter {
  service?: string;
  root?: string;
  by?: "effects" | "refusals";
  /** The most rows in each list: 10 by default, and up to 50. */
  limit?: number;
}

/** The last minute of one service, one epoch or one carrier. Its numbers are approximate. */
export interface Traffic {
  /** Those that were called. A service's row has only itself. */
  services: string[];
  root: string;
  epoch: number;
  carrier: string;
  /** The carrier's name. It and `state`, which is a root's, are empty if the authority did not give them in time. */
  name: string;
  state: string;
  effects: number;
  refusals: number;
  /** The refusals by reason. */
  reasons: Record<string, number>;
  /** Effects a second in each of twelve periods of 5 s, oldest first. */
  effectRates: number[];
  refusalRates: number[];
}

/** The busiest services, roots and carriers, each with the busiest first. */
export interface Top {
  services: Traffic[];
  roots: Traffic[];
  carriers: Traffic[];
  /** The nodes that gave no counts. The calls that they served are missing. */
  unreachable: string[];
}

export function readTop({ services, roots, carriers, unreachable }: Json): Top {
  return {
    services: list(services).map(readTraffic),
    roots: list(roots).map(readTraffic),
    carriers: list(carriers).map(readTraffic),
    unreachable: list(unreachable).map(text),
  };
}

function readTraffic(t: Json): Traffic {
  return {
    services: list(t.services).map(text),
    root: text(t.root),
    epoch: count(t.epoch),
    carrier: text(t.carrier),
    name: text(t.name),
    state: text(t.state),
    effects: count(t.effects),
    refusals: count(t.refusals),
    reasons: (t.reasons ?? {}) as Record<string, number>,
    effectRates: list(t.effectRates).map(count),
    refusalRates: list(t.refusalRates).map(count),
  };
}
