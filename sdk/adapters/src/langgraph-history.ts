// Says where tasks have stood in a graph's checkpoints, and which task of an earlier attempt a task stands for.
import { isCommand, type StateSnapshot } from "@langchain/langgraph";

/** LangGraph stores the writes of a Command under this id. */
export const noTask = "00000000-0000-0000-0000-000000000000";

export function positionOf(step: unknown, node: unknown, path: unknown): string {
  return JSON.stringify([step, node, ...[path].flat().filter((part) => typeof part !== "boolean")]);
}

export function nextStep({ metadata }: StateSnapshot): number {
  return Number(metadata?.step) + 1;
}

export function isEdit({ metadata }: StateSnapshot): boolean {
  return ["update", "fork"].includes(String(metadata?.source));
}

/** Returns whether this input, or an earlier one at this checkpoint, is a Command that updates the state. */
export function hasUpdate(input: unknown, pendingWrites: [string, string, unknown][] = []): boolean {
  const isStored = pendingWrites.some(([task, channel]) => task === noTask && !/^(__|branch:)/.test(channel));
  return isStored || (isCommand(input) && Object.keys(input.update ?? {}).length > 0);
}

/** Returns whether this input is a Command whose answers name their interrupts, as LangGraph tells that. */
export function answersById(input: unknown): boolean {
  const ids = isCommand(input) && typeof input.resume === "object" ? Object.keys(input.resume ?? {}) : [];
  return ids.length > 0 && ids.every((id) => /^[0-9a-f]{32}$/.test(id));
}

export function idsOf({ tasks }: StateSnapshot, step: number): Map<string, string> {
  return new Map(tasks.map(({ id, name, path }) => [positionOf(step, name, path), id]));
}

export function firstIds(history: StateSnapshot[]): Map<string, string> {
  return new Map(history.flatMap((state) => [...idsOf(state, nextStep(state))]));
}

/**
 * LangGraph edits only a subgraph's first attempt, which then goes on in place of its retry.
 * The edit shifts the steps, so a node's nth task stands for its nth task in the retry. This returns, by position at
 * step 0, the ids in the names of those that are still to come. Each history has its oldest state first.
 */
export function idsToRepeat(own: StateSnapshot[], retry: StateSnapshot[]): Map<string, string[]> {
  const end = retry.at(-1)?.config.configurable?.checkpoint_id;
  const known = firstIds(own.filter(({ config }) => config.configurable?.checkpoint_id < end));
  const ids = new Map<string, string[]>();
  for (const state of retry) {
    for (const { name, path } of state.tasks) {
      const [place, position] = [positionOf(0, name, path), positionOf(nextStep(state), name, path)];
      ids.set(place, [...(ids.get(place) ?? []), known.get(position) ?? `0 ${position}`]);
    }
  }
  for (const [index, state] of own.entries()) {
    const after = own[index + 1];
    if (!after) break;
    for (const place of idsOf(state, 0).keys())
      if (!(isEdit(after) && idsOf(after, 0).has(place))) ids.get(place)?.shift();
  }
  return ids;
}
