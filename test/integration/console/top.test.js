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

for (const aim of /** @type {const} */ (["focus", "hover"])) {
  scenario(`a link stays its root's when another root overtakes it: ${aim}`, async (tab) => {
    const ahead = await spawn(await createRoot(`${aim}-ahead`, ["tickets"]), "closer", "job", ["tickets"]);
    const behind = await spawn(await createRoot(`${aim}-behind`, ["tickets"]), "closer", "job", ["tickets"]);
    for (let i = 0; i < 3; i++) await openTicket(ahead);
    await tab.signIn();
    await tab.open("busiest");
    const rows = tab.card("Roots").getByRole("row");
    await tab.seesRow("Roots", `${aim}-ahead`);
    await tab.page.getByText("No counts came from").waitFor({ state: "detached" });
    await rows
      .filter({ hasText: `${aim}-ahead` })
      .getByRole("link", { name: "Revoke…" })
      [aim]();
    for (let i = 0; i < 17; i++) await openTicket(behind);
    await tab.seesRow("Roots", `${aim}-behind17`);
    if (aim === "focus") await tab.page.keyboard.press("Enter");
    else await tab.page.mouse.down().then(() => tab.page.mouse.up());
    await tab.sees(`${aim}-ahead, epoch 1`);
    await tab.control("Revoke 1 root").waitFor();
  });
}
