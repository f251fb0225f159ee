import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import { admit, api, createKey, createRoot, openTicket, rebind, revoke, settle, spawn } from "./cluster.js";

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

/** @param {import("./browser.js").Tab} tab */
const text = (tab) => tab.page.locator("main").innerText();

/** @param {import("./browser.js").Tab} tab */
async function suspend(tab) {
  await tab.type("Why suspend it", "a look");
  await tab.page.getByRole("button", { name: "Suspend", exact: true }).dblclick();
}

scenario(
  "a suspension with a call open says so, also after a reload, and only until it has taken hold",
  async (tab) => {
    const permit = await admit(await spawn(await createRoot("calling", ["crm"]), "writer", "task", ["crm"]), "k");
    await tab.signIn();
    await tab.openRoot("calling");
    await suspend(tab);
    await tab.sees("Suspended, but effects may still land.");
    assert.equal((await api("Authority/GetRevocation", { root: "calling" })).suspension.number, 1);
    await tab.open("roots?states=suspended");
    await tab.sees(/^suspended1 call may still land$/);
    await tab.press("calling");
    await tab.page.reload();
    await tab.sees(`permit settle --outcome OUTCOME --note TEXT ${permit.attemptId}`);
    assert.doesNotMatch(await text(tab), /Nothing commits/);
    await fits(tab, "suspension-pending");
    await settle(permit, "committed");
    await tab.sees("Nothing commits under it");
    await tab.page
      .getByText(/may still land/)
      .first()
      .waitFor({ state: "detached" });
    const [card, resume] = [await tab.card("Suspension").boundingBox(), await tab.control("Resume").boundingBox()];
    assert.ok(card && resume && resume.x > card.x + 10 && resume.y + resume.height < card.y + card.height - 10);
  },
);

scenario("a root that is revoked during the click is not called suspended", async (tab) => {
  await createRoot("raced", ["crm"]);
  await tab.signIn();
  await tab.openRoot("raced");
  await tab.page.route("**/Suspend", async (route) => {
    await revoke("raced");
    await tab.sees("Quiescent.");
    await route.continue();
  });
  await Promise.all([tab.page.waitForResponse("**/Suspend"), suspend(tab)]);
  await tab.sees("Quiescent.");
  assert.doesNotMatch(await text(tab), /resumed|suspended/i);
});

scenario("a suspension whose answer is lost can be repeated, and counts once", async (tab) => {
  await createRoot("unanswered", ["crm"]);
  await tab.signIn();
  await tab.openRoot("unanswered");
  await tab.page.route("**/Suspend", (route) => route.abort(), { times: 1 });
  await tab.type("Why suspend it", "a look");
  await tab.press("Suspend");
  await tab.sees("It is not confirmed.");
  await tab.press("Suspend");
  await tab.sees("Nothing commits under it");
  assert.doesNotMatch(await text(tab), /not confirmed/);
});

scenario("a rebound carrier's page shows what it does under its other root", async (tab) => {
  const mover = await spawn(await createRoot("birth", ["tickets"]), "mover", "job", ["tickets"]);
  await createRoot("holder", ["tickets"]);
  await rebind(mover, "holder");
  await tab.signIn();
  await tab.open(`root?root=birth&carrier=${mover.id}`);
  await suspend(tab);
  await tab.sees("Suspended, but not everything has stopped.");
  await tab.sees("mover (birth/1/1) still acts under holder/1");
  assert.equal((await openTicket(mover)).refused, undefined);
  await tab.seesRow("Latest effects", "mover", "committed");
  assert.doesNotMatch(await text(tab), /Nothing commits|No effects yet/);
  await fits(tab, "suspension-shared");
  await tab.openRoot("birth");
  await tab.sees("Not shown: the calls of 1 shared carrier under other roots.");

  await revoke("birth");
  await tab.open(`root?root=birth&carrier=${mover.id}`);
  await tab.sees("Quiescent.");
  await tab.sees("It still acts under holder, epoch 1");
  await tab.seesRow("Latest effects", "mover", "committed");
});

scenario("another key's suspension is ended only by its own button", async (tab) => {
  const closer = await spawn(await createRoot("twice", ["tickets"]), "closer", "job", ["tickets"]);
  const request = { roots: [{ root: "twice", epoch: 1 }], reason: "theirs" };
  await api("Authority/Suspend", request, "authority", await createKey("security", "revoker"));
  await tab.signIn();
  await tab.openRoot("twice");
  await suspend(tab);
  await tab.press("Resume");
  await tab.page.getByLabel("Why suspend it").waitFor();
  assert.equal((await openTicket(closer)).refused, "SUSPENDED");
  await tab.press("End the suspension by security");
  await tab.press("End it");
  await tab.sees("The same tokens work again");
  assert.equal((await openTicket(closer)).refused, undefined);
});
