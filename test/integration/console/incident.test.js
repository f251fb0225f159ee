import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { scenario } from "./browser.js";
import {
  admit,
  api,
  createKey,
  createRoot,
  nodesOf,
  openTicket,
  rebind,
  revoke,
  settle,
  spawn,
  stateOf,
  verify,
  whilePaused,
} from "./cluster.js";

const ALL = ["crm", "payments", "tickets"];

scenario("a new cluster says that it is empty and healthy", async (tab) => {
  await tab.open("roots");
  await tab.sees("API key");
  await tab.screenshot("sign-in");
  await tab.signIn();
  await tab.sees("There are no roots yet");
  await tab.screenshot("empty");
  await tab.press("Permits");
  await tab.sees("No permit is overdue");
  await tab.press("Cluster");
  await tab.sees("Healthy.");
  await tab.sees("12 of 12");
  await tab.seesRow("Sink partitions", "payments.0", "leader", /\d m?s/);
  await tab.screenshot("cluster");
  await tab.open("root?root=misspelt");
  await tab.sees('there is no root "misspelt"');
  await tab.screenshot("not-found");
  assert.equal((await fetch(`${nodesOf("tickets")[0]?.url}/console/`)).ok, false);
});

scenario("a revoke goes from cut to fenced to acknowledged, and its certificate verifies", async (tab) => {
  const scheduler = await createKey("scheduler", "issuer");
  const root = await createRoot("refunds-4821", ALL, { team: "support", env: "prod" }, scheduler);
  await createRoot("night-shift", ALL, { team: "ops" }, scheduler);
  const planner = await spawn(root, "plan-refunds", "task", ALL);
  const triage = await spawn(planner, "triage-inbox", "task", ["crm", "tickets"]);
  const updater = await spawn(triage, "update-customer", "call", ["crm"]);
  const closer = await spawn(triage, "close-tickets", "job", ["tickets"]);
  await spawn(planner, "pay-refund", "reservation", ["payments"]);
  await spawn(planner, "remind-tomorrow", "callback", ["tickets"]);
  for (const carrier of [planner, triage, triage, triage, closer]) await openTicket(carrier);
  await rebind(closer, "night-shift");
  const permit = await admit(updater, "customer-17");

  await tab.signIn(await createKey("on-call", "revoker"));
  await tab.press("refunds-4821");
  await tab.seesRow("Carriers", "close-tickets", "live, shared");
  await tab.screenshot("live-root");
  await tab.press("Revoke…");
  await tab.sees("A revoke cannot be undone.");
  await tab.press("Revoke 1 root");
  assert.equal(await stateOf("refunds-4821"), "live", "a preview, or a form without a reason, revoked the root");

  await whilePaused(nodesOf("payments"), async () => {
    await tab.confirm("API key leaked in a build log", 1);
    await tab.seesRow("Revoke", "Cut done");
    await tab.seesRow("Revoke", "Fenced not yet");
    await tab.seesRow("Revoke", /^ticketsfencednone/);
    await tab.seesRow("Revoke", /^paymentsnot fenced/, "the partition payments.0");
    await tab.seesRow("Revoke", /^crmfencedopen/, permit.attemptId);
    await tab.screenshot("revoke-cut");

    await tab.press("Cluster");
    await tab.sees("node payments-0 does not answer");
    await tab.seesRow("Sink partitions", "payments.0", "no leader", "not known");
    await tab.seesRow("Sink partitions", "crm.0", "1 overdue");
    await tab.screenshot("cluster-ill");
    await tab.press("Permits");
    await tab.seesRow("Overdue", "crm", "overdue", "holds up a revoke", "customer-17");
    await tab.screenshot("permits");

    await tab.press("refunds-4821");
    await tab.seesRow("Not known", "pay-refund", "no leaf yet from payments");
    await tab.seesRow("Not known", "update-customer", "open permit at crm");
    await tab.screenshot("provisional");
    assert.equal((await tab.download()).name, "refunds-4821.1.provisional.dsse.json");
  });
  await tab.seesRow("Revoke", "Fenced done");
  await tab.seesRow("Revoke", "Acknowledged not yet");

  await settle(permit, "unknown");
  await tab.seesRow("Revoke", "Acknowledged done");
  await tab.seesRow("Not known: 1 ", "update-customer", "unknown outcome at crm");
  await tab.seesRow("Not stopped by this revoke: 1 ", "close-tickets", "night-shift");
  await tab.seesRow("Delegation tree", "triage-inbox", /accepted-before-cut3$/);
  await tab.seesRow("Delegation tree", "remind-tomorrow", "rejected");
  await tab.sees("This page does not verify the certificate.");
  await tab.screenshot("certificate", "Delegation tree");
  await tab.page.emulateMedia({ colorScheme: "dark" });
  await tab.screenshot("certificate-dark");

  const { name, path } = await tab.download();
  await tab.sees(`rootfence verify ${name} --trust trust.json`);
  assert.equal(readFileSync(path, "utf8"), (await api("Authority/GetCertificate", { root: "refunds-4821" })).envelope);
  assert.equal(verify(path), 3);

  await tab.press("Children of triage-inbox");
  await tab.seesRow("Delegation tree", "triage-inbox", "2 below", "1 rebound", "1 indeterminate");
  await tab.press("2 rejected");
  const names = await tab.card("Delegation tree").locator(".branch bdi").allTextContents();
  assert.deepEqual(names, ["plan-refunds", "pay-refund", "remind-tomorrow"]);
});

scenario("a revoke by label under traffic hits what the preview showed, and names what came later", async (tab) => {
  const roots = Array.from({ length: 12 }, (_, i) => `batch-${i}`);
  const carriers = await Promise.all(
    roots.map(async (root) =>
      spawn(await createRoot(root, ["tickets"], { team: "batch" }), "worker", "task", ["tickets"]),
    ),
  );
  let acknowledged = false;
  const traffic = carriers.map(async (carrier) => {
    for (let committed = 0; ; committed++) {
      const late = acknowledged;
      const { refused } = await openTicket(carrier);
      if (refused || late) return { committed, refused };
    }
  });
  try {
    await tab.signIn();
    await tab.type("Labels", "team=batch");
    await tab.press("Search");
    await tab.sees("Page 1: 12 roots, and no more");
    await tab.screenshot("roots");
    await tab.press("Revoke all that match");
    await tab.type("to confirm", "11");
    assert.ok(await tab.control("Revoke 12 roots").isDisabled());
    await tab.screenshot("preview");
    await createRoot("batch-late", ["tickets"], { team: "batch" });
    await tab.confirm("runaway batch", 12);
    await tab.seesRow("Revoke", "Acknowledged 12 of 12");
  } finally {
    acknowledged = true;
  }
  await tab.sees(/Still live: 1 root.*batch-late, epoch 1/);
  await tab.screenshot("revoked-many");
  assert.equal(await stateOf("batch-late"), "live");

  for (const [i, { committed, refused }] of (await Promise.all(traffic)).entries()) {
    assert.equal(refused, "REVOKED");
    await tab.openRoot(`batch-${i}`);
    await tab.seesRow(
      "Delegation tree",
      `batch-${i}/1/`,
      new RegExp(`accepted-before-cut${committed.toLocaleString("en")}$`),
    );
  }
  await tab.sees("Quiescent.");
  assert.equal(verify((await tab.download()).path), 0);
});

scenario("a lost reply is called uncertain, and revoking again spares a newer epoch", async (tab) => {
  await createRoot("flaky", ["tickets"]);
  await tab.signIn();
  await tab.page.getByLabel("Select flaky").check();
  await tab.press("Revoke 1 selected");
  await tab.sees("A revoke cannot be undone.");
  const loseReply = (/** @type {import("playwright-core").Route} */ route) => route.fetch().then(() => route.abort());
  await tab.page.route("**/Revoke", loseReply, { times: 1 });
  await tab.confirm("test", 1);
  await tab.sees("The revoke is not confirmed");
  await tab.screenshot("uncertain");
  await api("Authority/Reauthorize", { root: "flaky", afterEpoch: 1 });
  await tab.press("Revoke 1 root");
  await tab.seesRow("Revoke", "Acknowledged done");
  await tab.sees(/Still live: 1 root.*flaky, epoch 2/);
  assert.equal(await stateOf("flaky"), "live");
  await tab.card("Roots").getByRole("link", { name: "flaky" }).click();
  await tab.sees("its newest epoch is live");
  await tab.sees("No carriers");
});

scenario("a forced revoke is never shown as acknowledged", async (tab) => {
  const { permit } = await admit(await spawn(await createRoot("stuck", ["crm"]), "holder", "task", ["crm"]), "k");
  await tab.signIn();
  await tab.open("revoke?root=stuck");
  await tab.confirm("test", 1);
  await tab.seesRow("Revoke", "Fenced done");
  await api("Authority/AbandonPermits", { permits: [permit], note: "the holder is gone" });
  await tab.seesRow("Revoke", "Acknowledged never");
  await tab.press("stuck");
  await tab.seesRow("Not known", "holder", "abandoned permit at crm");
  await tab.seesRow("On a person's word", "operator: the holder is gone", "1 abandoned", "stuck/1/1");
  await tab.screenshot("forced");
});

scenario("without the authority, a page says that it is out of date, and recovers by itself", async (tab) => {
  await spawn(await createRoot("outage", ["tickets"]), "worker", "task", ["tickets"]);
  await tab.signIn();
  await tab.openRoot("outage");
  await tab.seesRow("Carriers", "worker");
  await whilePaused(nodesOf("authority").slice(1), async () => {
    await tab.sees("This page is out of date");
    await tab.screenshot("out-of-date");
    await tab.press("Cluster");
    await tab.seesRow("Sink partitions", "tickets.0", "stale");
    await tab.sees("at least 0");
    await tab.openRoot("outage");
    await tab.sees("Nothing could be loaded yet");
  });
  await revoke("outage");
  await tab.sees("Quiescent.");
  await tab.page.getByRole("alert").waitFor({ state: "detached" });
});

scenario("a page that has loaded only in part says that it is out of date", async (tab) => {
  await spawn(await createRoot("halfway", ["tickets"]), "worker", "task", ["tickets"]);
  await tab.signIn();
  await tab.page.route("**/GetActivity", (route) => route.abort());
  await tab.openRoot("halfway");
  await tab.seesRow("Carriers", "worker");
  await tab.sees("This page is out of date");
});
