// An agent that uses Stripe's own client through the proxy.
// Its arguments are a step, an HTTP client and the proxy's URL.
import assert from "node:assert/strict";
import Stripe from "stripe";

const [step, transport, proxy] = process.argv.slice(2);
const { hostname, port } = new URL(proxy);

const inner = transport === "fetch" ? Stripe.createFetchHttpClient() : Stripe.createNodeHttpClient();
const stripe = new Stripe("sk_test_unused", {
  host: hostname,
  port,
  protocol: "http",
  maxNetworkRetries: 8,
  httpClient: {
    getClientName: () => inner.getClientName(),
    makeRequest: (host, port, path, method, headers, ...rest) =>
      inner.makeRequest(host, port, path, method, { ...headers, "Rootfence-Token": `${process.env.TOKEN}` }, ...rest),
  },
});

const name = "Zoë & Co + 100%";
const createCustomer = () => stripe.customers.create({ name }, { idempotencyKey: "customer-1" });
const upload = () =>
  stripe.files.create(
    { purpose: "dispute_evidence", file: { data: Buffer.alloc(2 << 20, "x"), name: "a.txt", type: "text/plain" } },
    { idempotencyKey: "file-1" },
  );

function replayed(response: Stripe.Response<unknown>): boolean {
  return new Headers(response.lastResponse.headers).has("Rootfence-Replayed");
}

async function whileLive(): Promise<void> {
  const customer = await createCustomer();
  assert.equal(customer.name, name);
  const again = await createCustomer();
  assert.ok(replayed(again));
  assert.deepEqual({ ...again }, { ...customer });

  // The client draws a new multipart boundary each time.
  const file = await upload();
  const sameFile = await upload();
  assert.ok(replayed(sameFile));
  assert.equal(sameFile.id, file.id);

  assert.equal((await stripe.customers.list({ limit: 1 })).object, "list");
  // The client sends no key with a DELETE.
  assert.equal((await stripe.customers.del(customer.id)).deleted, true);

  // The test's upstream answers the first refund with 429, and the second with a 409 that asks for a retry.
  assert.equal((await stripe.refunds.create({ charge: "ch_1", amount: 2000 })).amount, 2000);

  await assert.rejects(stripe.rawRequest("POST", "/v1/charges", { amount: "many" }), {
    type: "StripeInvalidRequestError",
    statusCode: 400,
  });
  await assert.rejects(stripe.customers.list({}, { stripeAccount: "acct_other" }), /Stripe-Account.*allowHeaders/);
  await assert.rejects(stripe.customers.create({ name: "other" }, { idempotencyKey: "customer-1" }), /KEY_REUSED/);
}

async function afterTheRevoke(): Promise<void> {
  const revoked = { type: "StripePermissionError", rawType: "REVOKED", statusCode: 403 };
  await assert.rejects(stripe.customers.create({ name }), revoked);
  await assert.rejects(stripe.customers.del("cus_1"), revoked);
  await assert.rejects(stripe.customers.list(), revoked);
  assert.ok(replayed(await createCustomer()));
}

await (step === "live" ? whileLive() : afterTheRevoke());
// The client leaves the answers that it retried unread, and their sockets would keep this process alive.
process.exit(0);
