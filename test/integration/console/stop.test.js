import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import { admit, api, createRoot, openTicket, rebind, revoke, settle, spawn, verify } from "./cluster.js";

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
  await tab.page.getByRole("row", { name: /sibling.*not revoked.*finished/ }).waitFor();
  await revoke("team");
  await tab.sees("Quiescent.");
  await tab.page.getByRole("row", { name: /looper.*stopped earlier/ }).waitFor();
  await tab.page.getByRole("row", { name: /sibling.*finished earlier/ }).waitFor();
});

/** @param {import("./browser.js").Tab} tab @param {string} root @param {string} carrier */
async function stopFromPage(tab, root, carrier) {
  await tab.open(`root?${new URLSearchParams({ root, carrier })}`);
  await tab.press("Revoke this carrier…");
  await tab.type("Why revoke it", `stop ${carrier}`);
  await tab.press("Revoke for good");
}

scenario("a stop's page and its incident warn of a grandchild that was born under another root", async (tab) => {
  const parent = await spawn(await createRoot("home", ["tickets"]), "parent", "task", ["tickets"]);
  const kid = await spawn(parent, "kid", "task", ["tickets"]);
  await createRoot("away", ["tickets"]);
  await createRoot("far", ["tickets"]);
  await rebind(kid, "away");
  const grand = await spawn(kid, "grand", "task", ["tickets"]);
  await rebind(grand, "far");
  await revoke("away");
  await tab.signIn();
  await stopFromPage(tab, "home", parent.id);
  await tab.sees("Quiescent.");
  assert.equal((await openTicket(grand)).refused, undefined);
  const warning = tab.page.getByRole("alert").filter({ hasText: "More may still act." });
  await warning.getByRole("link", { name: "away" }).waitFor();
  await tab.press("Open it");
  await tab.card("Roots").waitFor();
  await warning.getByRole("link", { name: "away" }).waitFor();
});

scenario("a part of a stop is not acknowledged while a descendant's call is open under another root", async (tab) => {
  const agent = await spawn(await createRoot("old", ["crm"]), "agent", "task", ["crm"]);
  await createRoot("new", ["crm"]);
  await rebind(agent, "new");
  const permit = await admit(await spawn(agent, "payer", "task", ["crm"]), "k");
  await tab.signIn();
  await stopFromPage(tab, "old", agent.id);
  await tab.seesRow("Certificates", "drained", "part of a stop");
  await tab.card("Certificates").locator("tr", { hasText: "drained" }).getByRole("link").click();

  await tab.sees("Only a part.");
  await tab.sees("Effects may still land under another root.");
  const title = tab.page.getByRole("heading", { level: 1 });
  await title.getByText("drained").waitFor();
  assert.equal(await tab.page.getByText(/^acknowledged$|Quiescent/).count(), 0);
  await settle(permit, "committed");
  await title.getByText("acknowledged").waitFor();
  assert.equal(verify((await tab.download()).path), 3);
});
