import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import { createRoot, nodesOf, openTicket, spawn, whilePaused } from "./cluster.js";

scenario("a runaway is found among the busiest, and revoked from there", async (tab) => {
  const calm = await spawn(await createRoot("calm", ["tickets"]), "closer", "job", ["tickets"]);
  const wild = await spawn(await createRoot("wild", ["tickets"]), "<b>looper</b>", "job", ["tickets"]);
  await tab.signIn();
  await tab.page.getByRole("link", { name: "Busiest" }).click();
  await tab.sees("No effect or refusal is in the nodes' samples");
  await openTicket(calm);
  for (let i = 0; i < 20; i++) await openTicket(wild);
  await tab.seesRow("Carriers", "wild/1/1", "<b>looper</b>", "20");
  await fits(tab, "busiest");
  await tab.page.setViewportSize(PHONE);
  await fits(tab, "phone-busiest");

  await tab.page.getByRole("link", { name: "Revoke…" }).first().click();
  await tab.confirm("it ran away", 1);
  await tab.sees("The certificates are final");
  assert.equal((await openTicket(wild)).refused, "REVOKED");
  assert.equal((await openTicket(calm)).refused, undefined);
  await tab.page.getByRole("link", { name: "Busiest" }).click();
  await tab.page.getByRole("link", { name: "Order by refusals" }).click();
  await tab.seesRow("Roots", "wild", "1 REVOKED", "acknowledged");
  await whilePaused(nodesOf("tickets"), () => tab.sees("No counts came from"));
});
