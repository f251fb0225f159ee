// Pages must not stop the wrong agents, or say what is no longer so.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { scenario } from "./browser.js";
import {
  admit,
  api,
  attempt,
  cluster,
  createKey,
  createRoot,
  openTicket,
  rebind,
  revoke,
  settle,
  spawn,
  stateOf,
} from "./cluster.js";

/** @import {Tab} from "./browser.js" */

/** @param {Tab} tab */
const text = (tab) => tab.page.locator("main").innerText();

/** @param {string} name @param {string[]} roles @returns {Promise<string>} */
const keyWith = async (name, ...roles) => (await api("Cluster/CreateKey", { name, roles })).secret;

/** @param {string} root @param {string} service */
const agent = async (root, service) => spawn(await createRoot(root, [service]), "agent", "task", [service]);

/** @param {string} root */
const epochOf = (root) => [{ root, epoch: 1 }];

/** @param {Record<string, string>} labels @param {string} reason */
const block = (labels, reason, key = cluster.operatorKey) =>
  api("Authority/Revoke", { labels, block: true, reason, requestId: reason }, "authority", key);

scenario("a second click where Resume was does not end another key's suspension", async (tab) => {
  const closer = await agent("both", "tickets");
  const request = { roots: epochOf("both"), reason: "theirs" };
  await api("Authority/Suspend", request, "authority", await createKey("security", "revoker"));
  await api("Authority/Suspend", { ...request, reason: "ours" });
  await tab.signIn();
  await tab.openRoot("both");
  const { x, y } = (await tab.control("Resume").boundingBox()) ?? assert.fail();
  await Promise.all([tab.page.waitForResponse("**/Resume"), tab.page.mouse.click(x + 8, y + 8)]);
  await tab.page.getByLabel("Why suspend it").waitFor();
  await tab.control("End the suspension by security").dblclick();
  await tab.sees(/End the suspension of another key\?|The same tokens work again/);
  assert.equal((await openTicket(closer)).refused, "SUSPENDED");
  assert.doesNotMatch(await text(tab), /not confirmed|INVALID/);
});

scenario("Suspend works again after another key has ended the suspension at once", async (tab) => {
  await createRoot("undone", ["crm"]);
  await tab.signIn();
  await tab.openRoot("undone");
  // The page never sees the suspension.
  await tab.page.route("**/Suspend", (route) => route.fulfill({ json: {} }), { times: 1 });
  for (const _ of [1, 2]) {
    await tab.type("Why suspend it", "a look");
    await tab.page.getByRole("button", { name: "Suspend", exact: true }).click();
  }
  await tab.sees("Nothing commits under it");
});

scenario("a limited key that may read all revokes its own roots by label, and is refused a block", async (tab) => {
  const key = await keyWith("team", "issuer", "revoker:team", "auditor");
  for (const i of [1, 2, 3]) {
    await createRoot(`own-${i}`, ["crm"], { env: "prod" }, key);
    await createRoot(`other-${i}`, ["crm"], { env: "prod" });
  }
  await tab.signIn(key);
  await tab.open("revoke?label=env&value=prod&block=yes");
  await tab.sees(/^Revoke \d roots$/);
  assert.match(await text(tab), /Revoke 3 roots/);
  await tab.confirm("bad deploy", 3);
  await tab.sees("The roots in the preview are cut, and the block was refused.");
  await tab.sees("The certificates are final.");
  assert.deepEqual([await stateOf("own-1"), await stateOf("other-1")], ["acknowledged", "live"]);
});

scenario("a limited key sees its carrier that another issuer's root holds", async (tab) => {
  const key = await keyWith("lender", "issuer", "revoker:lender");
  const lent = await spawn(await createRoot("lent", ["crm"], {}, key), "agent", "task", ["crm"]);
  await createRoot("borrower", ["crm"]);
  await rebind(lent, "borrower");
  await tab.signIn(key);
  await tab.open(`root?root=lent&carrier=${lent.id}`);
  await tab.sees("This carrier is shared.");
  await revoke("lent");
  await tab.sees(/Quiescent\.|could not be loaded/);
  assert.doesNotMatch(await text(tab), /FORBIDDEN/);
});

scenario("a carrier whose permit was abandoned under its next root has not stopped", async (tab) => {
  const moved = await agent("first", "crm");
  await createRoot("next", ["crm"]);
  await rebind(moved, "next");
  await revoke("first");
  const { permit } = await admit(moved, "k");
  await api("Authority/AbandonPermits", { permits: [permit], note: "nobody knows" });
  assert.equal((await attempt("Authority/Revoke", { roots: epochOf("next") })).refused, "FORCED");
  await tab.signIn();
  await tab.openRoot("first");
  await tab.sees("where it is revoked too");
  assert.match(await text(tab), /a call of it may still land/);
  assert.doesNotMatch(await text(tab), /so it has stopped/);
});

scenario(
  "a carrier that is rebound and indeterminate is listed as not stopped, with its newest evidence",
  async (tab) => {
    const unsure = await agent("unsure", "crm");
    for (const key of ["a", "b"]) await settle(await admit(unsure, key), "unknown");
    await createRoot("heir", ["crm"]);
    await rebind(unsure, "heir");
    await revoke("unsure");
    await tab.signIn();
    await tab.openRoot("unsure");
    await tab.card("Not known").waitFor();
    assert.match(await text(tab), /Not stopped by this revoke: 1 rebound carrier/);

    const amendment = { service: "crm", carrier: unsure.id, key: "a", outcome: "failed", note: "not in the log" };
    await api("Authority/AmendOutcome", amendment);
    const { payload } = JSON.parse(readFileSync((await tab.download()).path, "utf8"));
    assert.equal(JSON.parse(atob(payload)).predicate.revision, 1);
    await tab.sees("Amended: this is revision 1.");
  },
);

scenario("a token of another cluster opens no root, and no secret gets into the address", async (tab) => {
  const { token } = await createRoot("namesake", ["crm"]);
  // A token's claims begin with its cluster's id.
  const foreign = `rft1_${token[5] === "A" ? "B" : "A"}${token.slice(6)}`;
  await tab.signIn();
  for (const [label, secret, says] of [
    ["Id contains", foreign, "This token is of the cluster"],
    ["Issuer", token, "This has a token or an API key in it"],
    ["Labels", `key=${cluster.operatorKey}`, "This has a token or an API key in it"],
  ]) {
    await tab.page.reload();
    const before = tab.page.url();
    await tab.type(label ?? "", secret ?? "");
    await tab.press("Search");
    await Promise.race([tab.sees(says ?? ""), tab.page.waitForURL((url) => url.href !== before)]);
    assert.equal(tab.page.url(), before);
  }
});

scenario("a finished incident's page gets later roots, and says when its node is silent", async (tab) => {
  const moved = await agent("early", "crm");
  await Promise.all([createRoot("keeper", ["crm"]), createRoot("late", ["crm"])]);
  await rebind(moved, "keeper");
  await api("Authority/Revoke", { roots: epochOf("early"), reason: "it grows" });
  await tab.signIn();
  await tab.open("incidents?contains=it+grows");
  await tab.press("it grows");
  await tab.sees("runs on until that is revoked");
  await tab.page.route("**/GetStopReport", (route) => route.abort());
  await tab.sees("This page is out of date");
  assert.match(await text(tab), /runs on until that is revoked/);
  await tab.page.unroute("**/GetStopReport");
  await api("Authority/Revoke", { roots: epochOf("late"), reason: "it grows" });
  await tab.seesRow("Roots", "late");
});

scenario("a list follows a resume elsewhere, and a page warns of a node that hangs", async (tab) => {
  await createRoot("listed", ["crm"]);
  await api("Authority/Suspend", { roots: epochOf("listed"), reason: "x" });
  await tab.signIn();
  await tab.open("roots?contains=listed");
  await tab.sees(/^suspended$/);
  await api("Authority/Resume", { roots: epochOf("listed") });
  await tab.page
    .locator("tbody")
    .getByText(/^live$/)
    .waitFor();
  await tab.page.route("**/GetStopReport", () => undefined);
  await tab.sees("The node is slow to answer.");
});

scenario("a block that was set again since the question is not lifted, and a broader one is named", async (tab) => {
  const labels = { user: "ada", env: "test" };
  await block({ user: "ada" }, "the broad one");
  await block(labels, "the first");
  await tab.signIn();
  await tab.open("blocks");
  await tab.page.locator("tr", { hasText: "the first" }).getByRole("button").click();
  await tab.control("Lift the block").waitFor();
  assert.match(await text(tab), /Still refused by the block of/);
  await block(labels, "the second", await createKey("colleague", "revoker"));
  await tab.press("Lift the block");
  await tab.sees("colleague has blocked these labels again: the second");
  assert.equal((await api("Authority/ListBlocks", { labels })).blocks.length, 2);
  await tab.open("revoke?label=user&value=ada&block=yes");
  await tab.sees("By operator: the broad one");
});

scenario("Show more works after the table above it has gone", async (tab) => {
  const busy = await agent("busy", "crm");
  const root = await createRoot("busy", ["crm"]);
  for (let i = 0; i < 12; i++) await settle(await admit(await spawn(root, `c${i}`, "task", ["crm"]), "k"), "committed");
  const open = await admit(busy, "open");
  await tab.signIn();
  await tab.openRoot("busy");
  await tab.card("Under way").waitFor();
  await settle(open, "committed");
  await tab.card("Under way").waitFor({ state: "detached" });
  await tab.card("Latest effects").getByRole("button", { name: "Show more" }).click();
  assert.equal(await tab.card("Latest effects").locator("tbody tr").count(), 13);
});
