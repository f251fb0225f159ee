// An agent that files a ticket, and writes its invoice to a file under a guard. docs/guides/typescript.md runs it.
import { randomUUID } from "node:crypto";
import { link, mkdir, open, readFile, rm, writeFile } from "node:fs/promises";
import { type Attempt, Client, NotDone, type Resolution, RootfenceError } from "rootfence";

/** Records the attempt, with its invoice or as void. Whoever comes first decides, and both learn the decision. */
async function decide(attempt: Attempt, invoice: string): Promise<string> {
  const [draft, path] = [`attempts/${randomUUID()}.draft`, `attempts/${encodeURIComponent(attempt.id)}`];
  await mkdir("attempts", { recursive: true });
  await writeFile(draft, invoice, { flush: true });
  // A link makes the whole file appear at once, and fails if the name is taken.
  await link(draft, path).catch((error) => {
    if (error.code !== "EEXIST") throw error;
  });
  await rm(draft);
  const directory = await open("attempts");
  await directory.sync().finally(() => directory.close());
  return readFile(path, "utf8");
}

async function resolve(attempt: Attempt): Promise<Resolution> {
  const body = await decide(attempt, "");
  return body ? { outcome: "committed", body } : { outcome: "failed" };
}

const { ROOTFENCE_URL = "", ROOTFENCE_TOKEN = "", BILLING_KEY } = process.env;
const order = process.argv[2];
const client = new Client(ROOTFENCE_URL, { key: BILLING_KEY });
const guard = client.guard("billing");
// A service runs this for as long as it lives, so that some process settles what a dead one left open.
const stop = new AbortController();
const resolving = guard.runResolver(resolve, stop.signal, (scope) => scope === "invoices");

try {
  const [{ token }] = await client.spawn(ROOTFENCE_TOKEN, [{ name: order, services: ["tickets", "billing"] }]);
  const ticket = await client.commit("tickets", { token, key: order, payload: "the printer is on fire" });
  console.log("ticket:", ticket.outcome, ticket.replayed ? "(replayed)" : "(new)");

  const invoice = `${order}: 20 EUR`;
  const billed = await guard.run({ token, key: order, payload: invoice, voidScope: "invoices" }, async (attempt) => {
    if (!(await decide(attempt, invoice))) throw new NotDone("a resolver voided the attempt");
    return { body: invoice };
  });
  console.log("invoice:", new TextDecoder().decode(billed.result), billed.replayed ? "(replayed)" : "(new)");
} catch (error) {
  if (!(error instanceof RootfenceError)) throw error;
  console.error(`${error.kind}: ${error.message}`);
  process.exitCode = 1;
} finally {
  stop.abort();
  await resolving;
  await guard.close();
}
