// No page reports a success, an absence or a failure that it has not checked.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { scenario } from "./browser.js";
import { api, createKey, createRoot, openTicket, rebind, spawn } from "./cluster.js";

/** @import {Tab} from "./browser.js" */

const [alice, bob] = [await createKey("alice", "revoker"), await createKey("bob", "revoker")];
const [issuer, limited] = [await createKey("ci", "issuer"), await createKey("limited", "revoker:ci")];

/** @param {Tab} tab */
const text = (tab) => tab.page.locator("main").innerText();

/** @param {object} scope @param {string} key */
const suspend = (scope, key, reason = "a look") =>
  api("Authority/SuspendServices", { ...scope, reason, requestId: randomUUID() }, "authority", key);

/** @param {object} scope @param {string} key */
const resume = (scope, key) => api("Authority/ResumeServices", { ...scope, requestId: randomUUID() }, "authority", key);

/** @returns {Promise<string[]>} */
const standing = async () =>
  (await api("Authority/ListServiceSuspensions", {})).suspensions.map((/** @type {{reason: string}} */ s) => s.reason);

const CRM = { services: ["crm"] };

scenario("a limited key is told that roots are hidden, and not that there are none", async (tab) => {
  await createRoot("foreign", ["tickets"]);
  await tab.signIn(limited);
  for (const address of ["roots", "roots?contains=foreign"]) {
    await tab.open(address);
    await tab.page.reload();
    await tab.sees("This key sees only the roots of: ci");
    await tab.sees("This key sees no such root");
  }
});

scenario("a limited key is told that a carrier's calls are hidden, and not that there are none", async (tab) => {
  const busy = await spawn(await createRoot("mine", ["tickets"], {}, issuer), "busy", "job", ["tickets"]);
  await createRoot("theirs", ["tickets"]);
  await rebind(busy, "theirs");
  await api("Authority/Suspend", { roots: [{ root: "mine", epoch: 1 }], reason: "a look" });
  assert.equal((await openTicket(busy)).refused, undefined);
  await tab.signIn(limited);
  await tab.open(`root?root=mine&carrier=${busy.id}`);
  await tab.sees("Hidden from this key: the calls under 1 other root.");
  assert.doesNotMatch(await text(tab), /No effects|No call has ended/);
});

scenario("a limited key stops its own carrier, and sees that stop end", async (tab) => {
  const own = await spawn(await createRoot("own", ["tickets"], {}, issuer), "closer", "job", ["tickets"]);
  await tab.signIn(limited);
  await tab.open(`root?root=own&carrier=${own.id}`);
  await tab.press("Revoke this carrier…");
  await tab.type("Why revoke it", "it loops");
  await tab.press("Revoke for good");
  await tab.sees("These carriers cannot act under that epoch again");
  await tab.openRoot("own");
  await tab.seesRow("Carriers", "closer", /revokedstop-/);
});

scenario("a refused suspension of a service is called refused", async (tab) => {
  await tab.signIn(limited);
  await tab.open("services");
  await tab.type("Why", "a look");
  await tab.press("Suspend…");
  await tab.press("Suspend now");
  await tab.sees("FORBIDDEN");
  assert.match(await text(tab), /Refused\./);
});

scenario("a resume that leaves another key's suspension says so", async (tab) => {
  await suspend(CRM, alice, "hers");
  await suspend(CRM, bob, "his");
  await tab.signIn(alice);
  await tab.open("services");
  await tab.page.getByRole("row", { name: "alice" }).getByRole("button").click();
  await tab.press("End it");
  await tab.sees("That suspension is over, but another one was left standing.");
  assert.doesNotMatch(await text(tab), /not confirmed|--suspended-by/);
  assert.deepEqual(await standing(), ["his"]);
  await resume(CRM, bob);
});

scenario("an old question ends no newer suspension of a service", async (tab) => {
  await suspend(CRM, alice);
  await tab.signIn(bob);
  await tab.open("services");
  await tab.press("Resume…");
  await resume(CRM, alice);
  await suspend(CRM, alice, "a new incident");
  await Promise.all([tab.page.waitForResponse("**/ResumeServices"), tab.press("End it")]);
  await tab.sees("a new incident");
  assert.deepEqual(await standing(), ["a new incident"]);
  await resume(CRM, alice);
});

scenario("a resumed root's tokens are said to work only while its services run", async (tab) => {
  await createRoot("paused", ["tickets"]);
  await api("Authority/Suspend", { roots: [{ root: "paused", epoch: 1 }], reason: "a look" });
  await suspend({ all: true }, alice);
  await tab.signIn();
  await tab.openRoot("paused");
  await tab.press("Resume");
  await tab.sees("Its effects are still refused at all services");
  assert.doesNotMatch(await text(tab), /work again/);
  await resume({ all: true }, alice);
  await tab.sees("The same tokens work again");
  await suspend({ services: ["crm", "tickets"] }, alice);
  await tab.sees("Its effects are still refused at tickets,");
  await resume({ services: ["crm", "tickets"] }, alice);
});

for (const [address, loaded] of Object.entries({
  "roots?contains=back": "Page 1: 1 root",
  services: "Suspend for every root",
  "revoke?root=back": "Revoke 1 root",
})) {
  scenario(`a page that was opened while its node was silent loads by itself: ${address}`, async (tab) => {
    await createRoot("back", ["tickets"]);
    await tab.signIn();
    await tab.open("permits");
    await tab.page.route("**/rootfence.v1.*/*", (route) => route.abort());
    await tab.open(address);
    await tab.page.reload();
    await tab.sees("This node did not answer");
    await tab.page.unrouteAll({ behavior: "wait" });
    await tab.sees(loaded);
  });
}
