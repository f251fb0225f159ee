// What the pages say of carriers that are stopped, rebound or sealed.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { fits, PHONE, scenario } from "./browser.js";
import { admit, api, createKey, createRoot, openTicket, rebind, revoke, settle, spawn, spawnAll } from "./cluster.js";

/** @import {Tab} from "./browser.js" */
/** @import {Holder} from "./cluster.js" */

const SERVICES = ["crm", "tickets"];

/** @param {Tab} tab */
const text = (tab) => tab.page.locator("main").innerText();

/** @param {Holder} parent @param {string} name */
const child = (parent, name) => spawn(parent, name, "task", SERVICES);

/** @param {string} birth @param {string} holder */
async function sharedCarrier(birth, holder) {
  const carrier = await child(await createRoot(birth, SERVICES), "mover");
  await createRoot(holder, SERVICES);
  await rebind(carrier, holder);
  return carrier;
}

/** @param {Tab} tab @param {string} root @param {Holder} carrier */
async function askToStop(tab, root, { id }) {
  await tab.signIn();
  await tab.open(`root?root=${root}&carrier=${id}`);
  await tab.press("Revoke this carrier…");
  await tab.type("Why revoke it", `stopped at ${root}`);
}

for (const birth of ["live", "revoked"]) {
  scenario(`a rebound carrier whose stop waits for a permit does not run on: birth root ${birth}`, async (tab) => {
    const mover = await sharedCarrier(birth, `after-${birth}`);
    if (birth === "revoked") await revoke(birth);
    const permit = await admit(mover, birth);
    await askToStop(tab, `after-${birth}`, mover);
    await tab.press("Revoke for good");
    await tab.sees(`attempt ${permit.attemptId}`);
    assert.doesNotMatch(await text(tab), /runs on|still acts|may go on/);
    for (const root of [birth, `after-${birth}`]) {
      await tab.open(`root?root=${root}&carrier=${mover.id}`);
      await tab.page.reload();
      await tab.sees("One carrier is shown:");
      await tab.sees(/may still land/);
      assert.doesNotMatch(await text(tab), /runs on|still acts/);
    }
    await settle(permit, "committed");
  });
}

scenario("an open page follows a finish, a stop, and the stop's acknowledgement", async (tab) => {
  const root = await createRoot("watched", SERVICES);
  const [done, looper, caller] = [await child(root, "done"), await child(root, "looper"), await child(root, "caller")];
  const permit = await admit(caller, "k");
  await tab.signIn();
  await tab.openRoot("watched");
  await tab.seesRow("Carriers", "caller", "1 open");
  await api("Authority/FinishCarrier", { token: done.token });
  await tab.seesRow("Carriers", "done", "finished");
  const stopping = api("Authority/RevokeCarrier", { carrier: caller.id });
  await tab.seesRow("Carriers", "caller", "revoked", "effects may still land");
  await settle(permit, "committed");
  await stopping;
  await tab.page.getByText("effects may still land").waitFor({ state: "detached" });
  await tab.press(looper.id);
  await tab.control("Revoke this carrier…").waitFor();
  await api("Authority/RevokeCarrier", { carrier: looper.id });
  await tab.control("Revoke this carrier…").waitFor({ state: "detached" });
});

scenario("a stop takes no root that its question did not show, even if the rebind races the click", async (tab) => {
  const payroll = await child(await createRoot("race", SERVICES), "payroll");
  await createRoot("safe", SERVICES);
  await askToStop(tab, "race", payroll);
  await tab.page.route("**/RevokeCarrier", (route) => rebind(payroll, "safe").then(() => route.continue()), {
    times: 1,
  });
  await tab.press("Revoke for good");
  await tab.sees("This carrier was rebound since the preview.");
  for (const root of ["race", "safe"]) assert.deepEqual((await api("Authority/GetRoot", { root })).stoppedCarriers, []);
  assert.equal((await openTicket(payroll)).refused, undefined);
  await tab.press("Revoke this carrier…");
  await tab.sees("payroll and 0 descendants, under safe, epoch 1");
  await tab.sees("Every descendant that it spawns there before you confirm stops too.");
  const late = await child(payroll, "late");
  await tab.press("Revoke for good");
  await tab.seesRow("Revoke", "Acknowledged", "2 of 2");
  for (const carrier of [payroll, late]) assert.equal((await openTicket(carrier)).refused, "REVOKED");
});

scenario("a stop goes through a node that refuses onlyUnder, and takes only what was shown", async (tab) => {
  const payroll = await child(await createRoot("older", SERVICES), "payroll");
  await createRoot("refuge", SERVICES);
  await askToStop(tab, "older", payroll);
  // The node refuses a field that it does not know, as one of release 0.6.0 refuses this one.
  await tab.page.route("**/RevokeCarrier", (route) =>
    route.continue({ postData: route.request().postData()?.replace("onlyUnder", "onlyUnderLater") ?? "" }),
  );
  await rebind(payroll, "refuge");
  await tab.press("Revoke for good");
  await tab.sees("This carrier was rebound since the preview.");
  assert.equal((await openTicket(payroll)).refused, undefined);
  await tab.press("Revoke this carrier…");
  await tab.sees("payroll and 0 descendants, under refuge, epoch 1");
  await tab.press("Revoke for good");
  await tab.seesRow("Revoke", "Acknowledged", "2 of 2");
  assert.equal((await openTicket(payroll)).refused, "REVOKED");
});

scenario("a shared carrier's stops are not called revoked roots, and an auditor can follow them", async (tab) => {
  await askToStop(tab, "first", await sharedCarrier("first", "second"));
  await tab.press("Revoke for good");
  await tab.seesRow("Revoke", "Acknowledged", "2 of 2");
  assert.doesNotMatch(await text(tab), /Revoke roots|2 roots|ended the epoch/);
  const address = tab.page.url().split("#/")[1] ?? "";
  await tab.press("Sign out");
  await tab.signIn(await createKey("reader", "auditor"));
  await tab.open(address);
  await tab.sees("Stop of first/1/1");
  for (const root of ["first", "second"]) await tab.sees(`mover and 0 descendants, under ${root}, epoch 1`);
  await tab.page.setViewportSize(PHONE);
  await fits(tab, "phone-stops");
  await tab.open("incidents");
  await tab.seesRow("Incidents", "stopped at first", "2 roots or stops");
  await tab.press("stopped at first");
  await tab.sees(/^2 stops$/);
});

scenario(
  "the tree tells a stopped carrier that runs on elsewhere from one that has stopped everywhere",
  async (tab) => {
    const root = await createRoot("family", SERVICES);
    const [parent, gone] = [await child(root, "parent"), await child(root, "gone")];
    const spared = await child(parent, "spared");
    await createRoot("foster", SERVICES);
    for (const carrier of [spared, gone]) await rebind(carrier, "foster");
    for (const { id } of [parent, gone]) await api("Authority/RevokeCarrier", { carrier: id });
    assert.equal((await openTicket(spared)).refused, undefined);
    await tab.signIn();
    await tab.openRoot("family");
    await tab.seesRow("Carriers", "spared", "revoked here", "still acts under foster, epoch 1");
    await tab.seesRow("Carriers", "gone", /revokedstop-/);
    await tab.press(spared.id);
    await tab.press("Revoke this carrier…");
    await tab.type("Why revoke it", "that one too");
    await tab.press("Revoke for good");
    await tab.seesRow("Revoke", "Acknowledged", "2 of 2");
    assert.equal((await openTicket(spared)).refused, "REVOKED");
  },
);

scenario("a sealed carrier is found by its token, and is said to be sealed", async (tab) => {
  const name = "long a=<b>";
  const root = await createRoot(name, SERVICES);
  const first = await child(root, "first");
  /** @param {Holder} carrier */
  const finish = ({ token }) => api("Authority/FinishCarrier", { token });
  await finish(first);
  for (let round = 0; (await api("Authority/ListCarriers", { root: name })).carriers[0]?.id === first.id; round++) {
    const names = Array.from({ length: 250 }, (_, i) => `job-${round}-${i}`);
    await Promise.all((await spawnAll(root, names, "job", SERVICES)).map(finish));
  }
  await tab.signIn();
  await tab.type("Id contains", first.token);
  await tab.press("Search");
  await tab.sees("This carrier has ended and is sealed:");
  await tab.open(`root?${new URLSearchParams({ root: name, carrier: `${name}/1/999999` })}`);
  await tab.sees("There is no such carrier:");
  await tab.open(`roots?${new URLSearchParams({ contains: `${name}/1/999999` })}`);
  await tab.sees("No root matches");

  const command = ["revoke", "--carrier", first.id, "--dry-run"];
  const { stdout, stderr } = spawnSync(process.env.ROOTFENCE_PROGRAM ?? "", command, { encoding: "utf8" });
  assert.match(stderr, /has ended and is sealed/);
  assert.doesNotMatch(stdout + stderr, /revoked already|may still act/);

  await revoke(name);
  await tab.open(`root?${new URLSearchParams({ root: name, carrier: first.id })}`);
  await tab.sees("This carrier has ended and is sealed:");
});
