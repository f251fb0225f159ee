// A page that stays open says what happens next, or says that it cannot.

import assert from "node:assert/strict";
import { scenario } from "./browser.js";
import {
  admit,
  api,
  createKey,
  createRoot,
  nodesOf,
  openTicket,
  revoke,
  settle,
  spawn,
  stateOf,
  whilePaused,
} from "./cluster.js";

/** @import {Tab} from "./browser.js" */

/** @param {Tab} tab */
const text = (tab) => tab.page.locator("main").innerText();

/** @param {Tab} tab @param {string | RegExp} shown */
const gone = (tab, shown) => tab.page.getByText(shown).first().waitFor({ state: "detached" });

scenario("a limited key is told of the matching roots that it may not revoke", async (tab) => {
  const issuer = await createKey("ci", "issuer");
  const { secret } = await api("Cluster/CreateKey", { name: "on-call", roles: ["revoker:ci", "auditor"] });
  await createRoot("theirs", ["tickets"], { proj: "h" });
  await tab.signIn(secret);
  await tab.open("revoke?label=proj&value=h");
  await tab.sees("Left out, and not stopped: 1 root.");
  await tab.press("Block them");
  await tab.sees("This preview found no live root that this key may revoke.");
  await tab.sees("Left out, and not stopped: 1 root.");
  await createRoot("ours", ["tickets"], { proj: "h" }, issuer);
  await tab.open("revoke?label=proj&value=h");
  await tab.confirm("a leak", 1);
  await tab.sees("The certificates are final.");
  assert.match(await text(tab), /Left out, and not stopped: 1 root/);
  assert.equal(await stateOf("theirs"), "live");
  await revoke("theirs");
  await gone(tab, "Left out");
});

scenario("a block is not shown as standing while the node is silent", async (tab) => {
  await tab.signIn();
  await tab.open("revoke?label=user&value=ada&block=yes");
  await tab.type("Reason", "has left");
  await tab.press("Block these labels");
  await tab.sees("Blocked: no root");
  // No call fails, and none is answered.
  await tab.page.route("**/ListBlocks", () => undefined);
  await tab.sees("It is not known whether these labels are blocked.");
  assert.match(await text(tab), /slow to answer/);
  assert.doesNotMatch(await text(tab), /Blocked: no root/);
});

scenario("a revoked root's page shows that it was authorized again", async (tab) => {
  await createRoot("again", ["tickets"]);
  await revoke("again");
  await tab.signIn();
  await tab.openRoot("again");
  await tab.sees("Quiescent.");
  await api("Authority/Reauthorize", { root: "again", afterEpoch: 1 });
  await tab.sees("This root was authorized again, and its newest epoch is live.");
});

scenario("a revoke by label follows the roots that have the label", async (tab) => {
  await tab.signIn();
  await tab.open("revoke?label=run&value=7");
  await tab.sees("Nothing to revoke");
  await createRoot("early", ["tickets"], { run: "7" });
  await tab.seesRow("Roots", "early", "live");
  await revoke("early");
  await tab.seesRow("Roots", "early", "acknowledged");
  await tab.sees("No longer live since this preview: 1 root.");
  await tab.confirm("a leak", 1);
  await tab.sees("The certificates are final.");
  await createRoot("late", ["tickets"], { run: "7" });
  await tab.sees("Still live: 1 root.");
  await revoke("late");
  await gone(tab, "Still live");
  await tab.sees("The certificates are final.");
});

scenario("a preview and a revoke that waits both name the roots that came later", async (tab) => {
  const permit = await admit(await spawn(await createRoot("slow", ["crm"], { run: "8" }), "c", "job", ["crm"]), "k");
  await tab.signIn();
  await tab.open("revoke?label=run&value=8");
  await tab.sees("A revoke cannot be undone.");
  await createRoot("second", ["tickets"], { run: "8" });
  await tab.sees("Still live: 1 root.");
  await tab.confirm("a leak", 1);
  await tab.sees("Fenced, with 1 call that may still land.");
  await createRoot("third", ["tickets"], { run: "8" });
  await tab.sees("Still live: 2 roots.");
  await Promise.all([revoke("second"), revoke("third"), settle(permit, "failed")]);
  await tab.sees("The certificates are final.");
  assert.doesNotMatch(await text(tab), /Still live/);
});

scenario("the lists of roots and of incidents gain rows", async (tab) => {
  await tab.signIn();
  await tab.open("roots?contains=grown");
  await tab.sees("No root matches");
  await createRoot("grown-2", ["tickets"]);
  await tab.sees("grown-2");
  await tab.control("Revoke all that match").waitFor();
  await createRoot("grown-1", ["tickets"]);
  await tab.sees("grown-1");
  assert.match(await text(tab), /grown-2.*grown-1/s);
  await tab.open("incidents?contains=overgrown");
  await tab.sees("No incident");
  await api("Authority/Revoke", { roots: [{ root: "grown-1", epoch: 1 }], reason: "overgrown" });
  await tab.seesRow("Incidents", "overgrown", "1 root");
});

scenario("a carrier is not said to have made no call while its service is silent", async (tab) => {
  await openTicket(await spawn(await createRoot("busy", ["tickets"]), "closer", "job", ["tickets"]));
  await tab.signIn();
  await whilePaused(nodesOf("tickets"), async () => {
    await tab.openRoot("busy");
    await tab.sees("Some effects are not shown");
    assert.match(await tab.card("Carriers").innerText(), /not known/);
    assert.doesNotMatch(await tab.card("Carriers").innerText(), /none/);
  });
  await tab.seesRow("Carriers", "closer", "1 committed");
});

scenario("an operator is told when another key ends their suspension", async (tab) => {
  const [roots, other] = [[{ root: "held", epoch: 1 }], await createKey("security", "revoker")];
  const end = () => api("Authority/Resume", { roots, suspendedBy: "operator" }, "authority", other);
  async function suspend() {
    await tab.type("Why suspend it", "a look");
    await tab.page.getByRole("button", { name: "Suspend", exact: true }).click();
  }
  await createRoot("held", ["tickets"]);
  await tab.signIn();
  await tab.openRoot("held");
  await suspend();
  await tab.sees("Nothing commits under it");
  await end();
  await tab.sees("Your suspension was ended, and not from this page.");

  await suspend();
  await tab.press("Resume");
  await tab.sees("The same tokens work again");
  assert.doesNotMatch(await text(tab), /Your suspension was ended/);

  // It is ended before the page has had its answer.
  await tab.page.route("**/Suspend", async (route) => {
    const response = await route.fetch();
    await end();
    await route.fulfill({ response });
  });
  await suspend();
  await tab.sees("Your suspension was ended, and not from this page.");

  await tab.type("Why suspend it", "half typed");
  await api("Authority/Suspend", { roots, reason: "theirs" }, "authority", other);
  await tab.sees("Another key's still stands.");
  assert.equal(await tab.page.getByLabel("Why suspend it").inputValue(), "half typed");
});
