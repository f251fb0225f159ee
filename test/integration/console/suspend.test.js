import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import { createRoot, openTicket, spawn } from "./cluster.js";

scenario("a root is suspended and resumed from its page", async (tab) => {
  const root = await createRoot("paused", ["tickets"]);
  const closer = await spawn(root, "closer", "job", ["tickets"]);
  await tab.signIn();
  await tab.openRoot("paused");
  await tab.page.setViewportSize(PHONE);
  await tab.page.getByLabel("Why suspend it").fill("<b>odd</b> refunds");
  await tab.page.getByRole("button", { name: "Suspend" }).click();
  await tab.sees("Nothing commits under it until it is resumed");
  await tab.sees("<b>odd</b> refunds");
  assert.equal((await openTicket(closer)).refused, "SUSPENDED");
  await fits(tab, "phone-suspended");
  await tab.page.getByRole("button", { name: "Resume" }).click();
  await tab.sees("The same tokens work again");
  assert.equal((await openTicket(closer)).refused, undefined);
  await tab.page.getByLabel("Why suspend it").waitFor();
  await fits(tab, "phone-resumed");
});
