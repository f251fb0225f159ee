// The ways take turns in blocks of 50 calls, after as many calls again to warm up. A rate is that of 64 promises.
import assert from "node:assert";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

const { PROXY, TOKEN, NODE, NODE_EXTRA_CA_CERTS, SDK } = process.env;
const { Client, Runs, current, protectedHeaders } = await import(SDK);
const client = new Client(NODE, { tls: { ca: readFileSync(NODE_EXTRA_CA_CERTS) } });
const [method, body, fenced] = ["POST", '{"to":"alice","cents":5}', protectedHeaders(TOKEN, "orders", "k")];
const runs = (orders) => new Runs(client, { proxies: { orders } });

async function measure(work, twice) {
  const ways = {
    fetch: () => fetch(`${PROXY}/orders`, { method, body, headers: { ...fenced, "Idempotency-Key": randomUUID() } }),
    "current().fetch": () => work.fetch("orders", "/orders", { method, body, key: randomUUID() }),
    "the same, two proxies": () => twice.fetch("orders", "/orders", { method, body, key: randomUUID() }),
  };
  const all = Object.entries(ways).map(([name, send]) => {
    const call = async () => {
      const answer = await send();
      assert(answer.status === 201 && (await answer.text()));
    };
    return { name, call, times: [], cpu: 0 };
  });
  for (let block = -6; block < 6; block++) {
    for (const way of all) {
      const used = process.cpuUsage();
      for (let i = 0; i < 50; i++) {
        const began = performance.now();
        await way.call();
        if (block >= 0) way.times.push(performance.now() - began);
      }
      const { user, system } = process.cpuUsage(used);
      if (block >= 0) way.cpu += (user + system) / 1000;
    }
  }
  await Promise.all(Array.from({ length: 64 }, all[0].call));
  for (const { name, call, times, cpu } of all) {
    const began = performance.now();
    let calls = 0;
    const keepCalling = async () => {
      for (; performance.now() < began + 500; calls++) await call();
    };
    await Promise.all(Array.from({ length: 64 }, keepCalling));
    const rate = (1000 * calls) / (performance.now() - began);
    const figures = [times.sort((a, b) => a - b)[times.length / 2], cpu / times.length].map((n) => n.toFixed(2).padStart(6));
    console.log(`  ${name.padEnd(22)}${figures.join("")}${rate.toFixed(0).padStart(7)}`);
  }
}

await runs(PROXY).run({ token: TOKEN, name: "one" }, () => {
  const work = current();
  return runs([PROXY, PROXY]).run({ token: TOKEN, name: "two" }, () => measure(work, current()));
});
