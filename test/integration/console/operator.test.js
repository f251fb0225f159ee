import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import { admit, api, createKey, createRoot, rebind, revoke, settle, spawn, stateOf } from "./cluster.js";

scenario("every view of a revoke shows what it has not stopped, on a phone too", async (tab) => {
  const root = await createRoot("mixed", ["crm"]);
  await createRoot("heir", ["crm"]);
  await rebind(await spawn(root, "mover", "job", ["crm"]), "heir");
  const writer = await spawn(root, "writer", "task", ["crm"]);
  const [lost, done] = [await admit(writer, "lost"), await admit(writer, "done")];
  await tab.page.setViewportSize(PHONE);
  await tab.signIn();
  await tab.open("revoke?root=mixed");
  await tab.sees("Shared with other roots1");
  await tab.confirm("leak", 1);
  await tab.sees("Fenced, with 2 calls that may still land.");
  await tab.sees(`rootfence permit settle --outcome OUTCOME --note TEXT ${lost.attemptId}`);
  await fits(tab, "phone-pending");

  await settle(done, "committed");
  await settle(lost, "unknown");
  await tab.seesRow("Revoke", "Acknowledged done");
  await tab.sees("This revoke leaves 1 rebound carrier and 1 indeterminate carrier.");
  await tab.sees("mover (mixed/1/1) was rebound to heir, epoch 1");
  await tab.sees("writer (mixed/1/2) is indeterminate: unknown outcome at crm");
  await tab.seesRow("Roots", "acknowledged", "1 rebound", "1 indeterminate");
  await fits(tab, "phone-survivors");
  await tab.open("roots");
  await tab.sees(/^acknowledged1 rebound1 indeterminate$/);
  await fits(tab, "phone-roots");
  await tab.press("mixed");
  await tab.seesRow("Delegation tree", "writer", "indeterminate", "unknown outcome at crm");
  await fits(tab, "phone-certificate");
  await tab.press("Cluster");
  await tab.sees("Nodes that answer");
  await fits(tab, "phone-cluster");
});

scenario("a blank reason is refused, and a second operator learns that theirs is not kept", async (tab) => {
  await createRoot("twice", ["tickets"]);
  await tab.signIn(await createKey("second", "revoker"));
  await tab.sees("Signed in as second");
  await tab.open("revoke?root=twice");
  await tab.confirm("   ", 1);
  assert.equal(await tab.page.locator("input:invalid").count(), 1);
  assert.equal(await stateOf("twice"), "live");
  await api("Authority/Revoke", { roots: [{ root: "twice", epoch: 1 }], reason: "the first" });
  await tab.confirm("the second", 1);
  await tab.sees(/Already revoked: 1 root.*yours is not recorded.*twice, by operator: the first/);
});

scenario("a refresh keeps the selection and the focus", async (tab) => {
  const permit = await admit(await spawn(await createRoot("slow", ["crm"]), "holder", "task", ["crm"]), "k");
  await tab.signIn();
  for (const [address, method, text, link] of /** @type {const} */ ([
    ["permits?all=yes", "ListPermits", permit.attemptId, "tbody a"],
    ["cluster", "GetHealth", "crm.0", "dd a"],
  ])) {
    await tab.open(address);
    await tab.page.locator(link).first().focus();
    await tab.page.getByText(text, { exact: true }).selectText();
    const focused = await tab.page.evaluateHandle(() => document.activeElement);
    // The second request leaves only after the first answer is drawn.
    await tab.page.waitForRequest(`**/${method}`);
    await tab.page.waitForRequest(`**/${method}`);
    assert.equal(await tab.page.evaluate(() => String(getSelection())), text);
    assert.ok(await focused.evaluate((element) => element === document.activeElement && element?.tagName === "A"));
  }
  await settle(permit, "committed");
});

scenario("a search takes what an operator pastes, and ticks outlast it", async (tab) => {
  const { id } = await spawn(await createRoot("Find-1", ["crm"], { desk: "east" }), "needle", "task", ["crm"]);
  await createRoot("Find-2", ["crm"]);
  await tab.signIn();
  /** @param {string} text */
  async function search(text) {
    await tab.type("Id contains", text);
    await tab.press("Search");
  }
  await search(" find-2 ");
  await tab.sees("Page 1: 1 root");
  await tab.page.getByLabel("Select Find-2").check();
  await tab.type("Id contains", "desk=east");
  await tab.sees("Search again to revoke all that match.");
  assert.equal(await tab.control("Revoke all").count(), 0);
  await tab.press("Search");
  await tab.page.getByLabel("Select Find-1").check();
  await tab.sees("Revoke 2 selected");
  await search(id);
  await tab.seesRow("Carriers", "needle");
});

scenario("roots with non-Latin ids download to different files", async (tab) => {
  await tab.signIn();
  const names = new Set();
  for (const root of ["東京", "大阪"]) {
    await createRoot(root, ["crm"]);
    await revoke(root);
    await tab.openRoot(root);
    await tab.sees(root);
    names.add((await tab.download()).name);
  }
  assert.equal(names.size, 2);
});

scenario("a reload or Back during a revoke by label loses no root and no survivor", async (tab) => {
  const labels = { team: "reloaded" };
  await createRoot("refuge", ["crm"]);
  await rebind(await spawn(await createRoot("quick", ["crm"], labels), "runaway", "job", ["crm"]), "refuge");
  const permit = await admit(await spawn(await createRoot("held", ["crm"], labels), "writer", "task", ["crm"]), "k");
  await tab.signIn();
  await tab.open("revoke?label=team&value=reloaded");
  await tab.confirm("leak", 2);
  async function seesAll(acknowledged = 1) {
    await tab.seesRow("Revoke", `Acknowledged ${acknowledged} of 2`);
    await tab.sees("runaway (quick/1/1) was rebound to refuge, epoch 1, and runs on");
  }
  await seesAll();
  await tab.page.reload();
  await seesAll();
  await tab.press("Cluster");
  await tab.sees("Nodes that answer");
  await tab.page.goBack();
  await seesAll();
  await settle(permit, "committed");
  await seesAll(2);
  await tab.page.reload();
  await seesAll(2);
  await tab.sees(/and 1 more, by operator: leak/);

  await createRoot("latecomer", ["crm"], labels);
  await tab.page.reload();
  await tab.control("Revoke 1 root").waitFor();
  await tab.seesRow("Revoked earlier", "quick", "1 rebound");
});

scenario("a certificate's page follows an amendment, and the revoke of a carrier's new root", async (tab) => {
  const root = await createRoot("amended", ["crm"]);
  await createRoot("successor", ["crm"]);
  await rebind(await spawn(root, "mover", "job", ["crm"]), "successor");
  const writer = await spawn(root, "writer", "task", ["crm"]);
  const { permit } = await admit(writer, "lost");
  await api("Authority/SettlePermit", { permit, outcome: "unknown", upstreamFinished: true, note: "no answer" });
  await revoke("amended");
  await tab.signIn();
  await tab.openRoot("amended");
  await tab.sees("Indeterminate.");
  await tab.seesRow("Delegation tree", "mover", "successor, epoch 1, and runs on");

  const amendment = { service: "crm", carrier: writer.id, key: "lost", outcome: "failed", note: "not in the log" };
  await api("Authority/AmendOutcome", amendment, "authority", await createKey("examiner", "revoker"));
  await tab.sees("Amended: this is revision 1.");
  await tab.seesRow("Amendments", "examiner: not in the log", "unknown, now failed", writer.id);
  await tab.seesRow("Delegation tree", "writer", "rejectedamended");

  await revoke("successor");
  await tab.seesRow("Delegation tree", "mover", "where it is revoked too, so it has stopped");
  assert.doesNotMatch(await tab.page.locator("main").innerText(), /runs? on|may still act/i);
});

scenario("an epoch that a new leader cannot confirm is not called cut", async (tab) => {
  await createRoot("doubted", ["crm"]);
  await revoke("doubted");
  // What a new leader answers. The command line's tests bring it about with a failover.
  const doubt = { state: "cut", acknowledged: false, unconfirmed: true };
  await tab.page.route(/\/(ListRoots|Revoke)$/, async (route) => {
    const json = await (await route.fetch()).json();
    for (const r of json.revocations ?? [json.roots[0].revocation]) Object.assign(r, doubt);
    await route.fulfill({ json });
  });
  await tab.signIn();
  await tab.open("roots?contains=doubted");
  await tab.page.getByRole("row").filter({ hasText: "doubted" }).getByText("unconfirmed").waitFor();
  await tab.open("revoke?root=doubted");
  await tab.seesRow("Revoke", "Acknowledged not known");
  await tab.sees("perhaps acknowledged already");
  await tab.page.unrouteAll({ behavior: "ignoreErrors" });
});
