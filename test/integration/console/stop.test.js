import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import { admit, api, createRoot, openTicket, revoke, settle, spawn } from "./cluster.js";

scenario("one carrier is revoked from its root's page, and its sibling runs on", async (tab) => {
  const root = await createRoot("team", ["crm", "tickets"]);
  const looper = await spawn(root, "looper", "task", ["crm", "tickets"]);
  const helper = await spawn(looper, "helper", "job", ["crm", "tickets"]);
  const sibling = await spawn(root, "sibling", "task", ["tickets"]);
  const permit = await admit(helper, "k");
  await api("Authority/FinishCarrier", { token: sibling.token });
  await tab.signIn();
  await tab.openRoot("team");
  await tab.sees(/^finished$/);
  await tab.press("team/1/1");
  await tab.press("Revoke this carrier…");
  await tab.sees(/looper and 1 descendant, under team/);
  assert.equal((await openTicket(helper)).refused, undefined);
  await tab.page.setViewportSize(PHONE);
  await fits(tab, "phone-stop");
  await tab.type("Why revoke it", "it <b>loops</b>");
  await tab.press("Revoke for good");

  await tab.sees("This is the stop of one carrier, and no root's revoke.");
  await tab.sees(`attempt ${permit.attemptId}`);
  await settle(permit, "committed");
  await tab.sees("These carriers cannot act under that epoch again");
  assert.equal((await openTicket(helper)).refused, "REVOKED");
  await tab.sees("it <b>loops</b>");
  assert.equal((await openTicket(sibling)).refused, undefined);
  await fits(tab, "phone-stopped");

  await tab.openRoot("team");
  await tab.page.getByRole("row", { name: /helper.*revoked/ }).waitFor();
  await tab.page.getByRole("row", { name: /sibling.*live/ }).waitFor();
  await revoke("team");
  await tab.sees("Quiescent.");
  await tab.page.getByRole("row", { name: /looper.*stopped earlier/ }).waitFor();
  await tab.page.getByRole("row", { name: /sibling.*finished earlier/ }).waitFor();
});
