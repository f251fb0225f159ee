// What the drivers share. The test gives them their settings, plays the model, and hears what they report.
import { Client, current, fresh, RootfenceError, Runs } from "rootfence";

export const env = process.env as Record<
  "NODE" | "TOKEN" | "ORDERS" | "LLM" | "TEST" | "MODE" | "REDIS" | "BROKEN",
  string
>;
export const client = new Client(env.NODE);
export const runs = new Runs(client, { proxies: { orders: env.ORDERS, llm: env.LLM }, secrets: ["s".repeat(32)] });
export const variant = process.argv[2];

export interface Call {
  id: string;
  name: string;
  args: { input: string };
}

/** Returns once the test has done what it wants to do at this point. */
export async function report(event: string): Promise<void> {
  await (await fetch(`${env.TEST}/report`, { method: "POST", body: event })).text();
}

/** Returns the scripted model's next calls. With none, it has finished. */
export async function ask(agent: string, messages: unknown): Promise<Call[]> {
  const path = `${new URL(env.TEST).pathname}/model/${agent}`;
  const init = { method: "POST", body: JSON.stringify(messages), key: fresh } as const;
  const answer =
    env.MODE === "fenced model" ? current().fetch("llm", path, init) : fetch(new URL(path, env.TEST), init);
  return (await (await answer).json()) as Call[];
}

/** The key is the item, and may go on with a slash and a line. */
export async function order(key: string): Promise<string> {
  if (env.MODE === "tool fails") throw new Error("sold-out");
  const response = await current().fetch("orders", `${new URL(env.TEST).pathname}/orders`, {
    method: "POST",
    body: key.split("/")[0],
    key,
  });
  const text = await response.text();
  await report("ordered");
  return text;
}

export function inRun<T>(body: () => Promise<T>): Promise<T> {
  return runs.run({ token: env.TOKEN, name: "run", services: ["orders", "llm", "tickets"] }, body);
}

export async function main(body: () => Promise<unknown>): Promise<void> {
  try {
    console.log(`result: ${await body()}`);
  } catch (error) {
    console.log(error);
    if (!(error instanceof RootfenceError)) throw error;
    console.log(`result: ${error.reason}`);
  }
  client.close();
}
