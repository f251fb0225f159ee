// Each page says what an operator would otherwise miss, or get wrong.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { scenario } from "./browser.js";
import { api, attempt, createKey, createRoot, openTicket, rebind, revoke, spawn } from "./cluster.js";

/** @import {Tab} from "./browser.js" */

const TICKETS = ["tickets"];
const other = await createKey("other", "revoker");
const [issuer, limited] = [await createKey("ci", "issuer"), await createKey("limited", "revoker:ci")];

/** @param {Tab} tab */
const text = (tab) => tab.page.locator("main").innerText();

/** @param {import("./cluster.js").Holder} parent @param {string} name */
const child = (parent, name) => spawn(parent, name, "job", TICKETS);

/** @param {string} root */
const only = (root) => [{ root, epoch: 1 }];

/** @param {Tab} tab @param {string} root @param {string} carrier */
async function askToStop(tab, root, carrier) {
  await tab.open(`root?${new URLSearchParams({ root, carrier })}`);
  await tab.press("Revoke this carrier…");
  await tab.type("Why revoke it", "my own reason");
}

scenario("a page refreshes at its usual pace after one slow answer", async (tab) => {
  await createRoot("stalled", TICKETS);
  await api("Authority/Suspend", { roots: only("stalled"), reason: "a look" });
  await tab.page.clock.install();
  await tab.signIn();
  await tab.openRoot("stalled");
  await tab.sees("Nothing commits under it");
  /** @type {import("playwright-core").Route} */
  const held = await new Promise((resolve) => tab.page.route("**/GetStopReport", resolve, { times: 1 }));
  // From here on, the page's time passes only when the test says so.
  await tab.page.clock.pauseAt((await tab.page.evaluate(() => Date.now())) + 15_000);
  await tab.sees("This page is out of date");
  await held.continue();
  await tab.page.getByText("This page is out of date").waitFor({ state: "detached" });
  await api("Authority/Resume", { roots: only("stalled") });
  await tab.page.clock.runFor(1500);
  await tab.page.getByText("Nothing commits under it").waitFor({ state: "detached" });
});

scenario("a root is not said to run again while all services are suspended", async (tab) => {
  await createRoot("held", TICKETS);
  await tab.signIn();
  await tab.openRoot("held");
  await tab.type("Why suspend it", "a look");
  await tab.page.getByRole("button", { name: "Suspend", exact: true }).click();
  await tab.control("Resume").waitFor();
  await api("Authority/SuspendServices", { all: true, reason: "everything", requestId: randomUUID() });
  try {
    await api("Authority/Resume", { roots: only("held"), suspendedBy: "operator" }, "authority", other);
    await tab.sees("Your suspension was ended, and not from this page.");
    assert.match(await text(tab), /still refused at all services/);
    assert.doesNotMatch(await text(tab), /running again/);
  } finally {
    await api("Authority/ResumeServices", { all: true, requestId: randomUUID() });
  }
  await tab.sees("The root is running again.");
});

scenario(
  "a rebound carrier is stopped from its revoked birth root, and no sibling is called its survivor",
  async (tab) => {
    const root = await createRoot("first", TICKETS);
    const [mover, sibling] = [await child(root, "mover"), await child(root, "sibling")];
    const strayed = await child(mover, "strayed");
    await createRoot("second", TICKETS);
    await createRoot("third", TICKETS);
    await rebind(mover, "second");
    await rebind(sibling, "third");
    await rebind(strayed, "third");
    await revoke("first");
    await tab.signIn();
    await askToStop(tab, "first", mover.id);
    await tab.press("Revoke for good");
    await tab.seesRow("Revoke", "Acknowledged", "2 of 2");
    assert.equal((await openTicket(mover)).refused, "REVOKED");
    const shown = await tab.card("Revoke").innerText();
    assert.match(shown, /leaves 1 rebound carrier\./);
    assert.match(shown, /strayed/);
    assert.doesNotMatch(shown, /sibling|mover/);
  },
);

scenario("a revoke whose answer was lost is no longer in doubt once its root is seen to be cut", async (tab) => {
  await createRoot("unanswered", TICKETS);
  await tab.signIn();
  await tab.open("revoke?root=unanswered&epoch=1");
  await tab.page.route("**/Revoke", async (route) => {
    if (route.request().postDataJSON().dryRun) return route.continue();
    await route.abort();
  });
  await tab.confirm("its answer is lost", 1);
  await tab.sees("may or may not be live");
  await api("Authority/Revoke", { roots: only("unanswered"), reason: "its answer is lost" });
  await tab.sees("The certificates are final");
  assert.doesNotMatch(await text(tab), /may or may not be live/);
});

scenario("a limited key is told of its limit, and is given no advice that it cannot follow", async (tab) => {
  await createRoot("ours", TICKETS, { team: "x" }, issuer);
  await api("Authority/Suspend", { roots: only("ours"), reason: "not yours" });
  await tab.signIn(limited);
  await tab.openRoot("ours");
  await tab.press("End the suspension by operator…");
  await tab.press("End it");
  await tab.sees("Refused.");
  assert.match(await text(tab), /FORBIDDEN this key is limited/);

  await tab.open("revoke?label=team&value=x");
  await tab.sees("This key revokes only the roots of: ci");
  for (const page of ["busiest", "incidents", "blocks", "permits"]) {
    await tab.open(page);
    await tab.page.reload();
    await tab.sees(/This key may not see this page|could not be loaded/);
    assert.doesNotMatch(await text(tab), /Try again/);
  }
});

scenario("a focused link stays its carrier's when another overtakes it", async (tab) => {
  const ahead = await child(await createRoot("ahead", TICKETS), "closer");
  const behind = await child(await createRoot("behind", TICKETS), "closer");
  for (let i = 0; i < 3; i++) await openTicket(ahead);
  await tab.signIn();
  await tab.open("busiest");
  await tab.card("Carriers").getByRole("link", { name: ahead.id }).focus();
  for (let i = 0; i < 17; i++) await openTicket(behind);
  await tab.seesRow("Carriers", behind.id, "17");
  await tab.page.keyboard.press("Enter");
  await tab.sees("One carrier is shown:");
  assert.match(await text(tab), new RegExp(`One carrier is shown: ${ahead.id}`));
});

scenario("a live root counts its sealed carriers, and calls no finished carrier live", async (tab) => {
  const root = await createRoot("long", TICKETS);
  for (let i = 0; i < 12; i++) await api("Authority/FinishCarrier", { token: (await child(root, `job-${i}`)).token });
  await tab.signIn();
  await tab.openRoot("long");
  await tab.sees(/^finished$/);
  const listed = async () => (await api("Authority/ListCarriers", { root: "long" })).carriers.length;
  await tab.sees(/\d+ more have ended and are sealed/);
  assert.ok((await listed()) < 12);
  assert.equal(await tab.card("Carriers").locator("tbody").getByText("live", { exact: true }).count(), 0);
});

scenario("a reason that comes too late is not dropped in silence", async (tab) => {
  const looper = await child(await createRoot("contested", TICKETS), "looper");
  await tab.signIn();
  await askToStop(tab, "contested", looper.id);
  const first = await attempt("Authority/RevokeCarrier", { carrier: looper.id, reason: "theirs" }, "authority", other);
  await tab.press("Revoke for good");
  await tab.sees(/yours is not recorded|This is the stop of one carrier/);
  assert.match(await text(tab), /Only the first reason is kept, so yours is not recorded/);
  await tab.press("Open the stop");
  await tab.sees(first.revocations[0].root);
});
