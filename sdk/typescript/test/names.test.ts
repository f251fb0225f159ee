import assert from "node:assert/strict";
import { test } from "node:test";
import { type CarrierSpec, type Client, current, Runs, type Work } from "../src/index.js";
import { vectors } from "./support.js";

const { token } = vectors("tokens.json").parse[0];

/** Follows the way from a run, and returns the names that were spawned. */
async function derive(way: string[][]): Promise<string[]> {
  const derived: string[] = [];
  const client = {
    spawn: async (_: string, specs: CarrierSpec[]) => specs.map(({ name }) => derived.push(name) && { token }),
    finishCarrier: async () => "",
  };
  async function follow(work: Work, [next, ...rest]: string[][]): Promise<unknown> {
    if (!next) return;
    const [kind, name = "", id = ""] = next;
    if (kind === "delegate") return work.delegate(name, () => follow(current(), rest));
    if (kind === "job") return work.job(name, id).then(() => follow(work, rest));
    const agent = work.agent(name);
    await agent.beforeModel();
    return follow(agent, rest);
  }
  const runs = new Runs(client as unknown as Client, { secrets: ["s".repeat(32)] });
  await runs.run({ token, name: "run", services: ["mail"] }, () => follow(current(), way));
  return derived;
}

test("names are those of the vectors", async () => {
  for (const { way, typescript } of vectors("names.json")) assert.deepEqual(await derive(way), typescript);
});
