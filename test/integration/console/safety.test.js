import assert from "node:assert/strict";
import { scenario } from "./browser.js";
import { admit, api, createKey, createRoot, rebind, settle, spawn, stateOf, verify } from "./cluster.js";

scenario("only a reader's key signs in, and only for as long as it works", async (tab) => {
  await tab.open("cluster");
  await tab.offer(`rfk_${"0".repeat(64)}`);
  await tab.sees("UNAUTHENTICATED");
  await tab.screenshot("wrong-key");
  await tab.offer("“rfk_pasted”");
  await tab.sees("Copy it again.");
  await tab.offer(await createKey("issuer", "issuer"));
  await tab.sees("FORBIDDEN");

  await tab.offer(` ${await createKey("short-lived", "auditor")} `);
  await tab.sees("Nodes that answer");
  await tab.page.reload();
  await tab.sees("Nodes that answer");
  await api("Cluster/RevokeKey", { name: "short-lived" });
  await tab.sees("The key no longer works.");
  assert.equal(await tab.page.evaluate(() => sessionStorage.length), 0);

  await tab.signIn();
  await tab.press("Sign out");
  await tab.sees("API key");
  assert.equal(await tab.page.evaluate(() => sessionStorage.length), 0);
});

scenario("an auditor looks, and cannot revoke", async (tab) => {
  await createRoot("audited", ["tickets"]);
  await tab.signIn(await createKey("auditor", "auditor"));
  await tab.sees("Signed in as auditor (read only)");
  await tab.open("roots?contains=audited");
  await tab.sees("Page 1: 1 root");
  assert.equal(await tab.control("Revoke").or(tab.page.getByRole("checkbox")).count(), 0);
  await tab.press("audited");
  await tab.sees("No carriers");
  assert.equal(await tab.control("Revoke").count(), 0);
  await tab.open("revoke?root=audited");
  await tab.sees("This key cannot revoke");
  assert.equal(await tab.control("Revoke 1 root").count(), 0);
});

scenario("a damaged address is explained, and never means every root", async (tab) => {
  await createRoot("bystander", ["tickets"]);
  await tab.signIn();
  for (const [address, explanation] of Object.entries({
    revoke: "names no root and no filter",
    "revoke?root=bystander&epoch=one": "is no number",
    "revoke?label=team": "INVALID",
    "revoke?issuer=nobody": "Nothing to revoke",
    "roots?page=garbage": "pageToken is damaged",
    "roots?contains=%E0%A4%A": "No root matches",
    constructor: "There is no such page",
  })) {
    await tab.open(address);
    await tab.sees(explanation);
  }
  assert.equal(await stateOf("bystander"), "live");
});

scenario("names, labels, keys and reasons stay text on every page", async (tab) => {
  const markup = `<img src=x onerror=alert(1)><b>"'&amp;`;
  const [id, holder] = [`-$(id) #?&=/%41 é ${markup}`, `javascript:${markup}`];
  const labels = Object.fromEntries([
    [markup, markup],
    ["__proto__", "x"],
    ["flipped", "abc\u202edef"],
  ]);
  const root = await createRoot(id, ["crm"], labels);
  await createRoot(holder, ["crm"]);
  await rebind(await spawn(root, `moved ${markup}`, "job", ["crm"]), holder);
  const permit = await admit(await spawn(root, markup, "task", ["crm"]), markup);
  /** @param {string} text */
  async function showsAsText(text) {
    await tab.sees(text);
    assert.equal(await tab.page.locator("main :is(img, b), a:not([href^='#/'])").count(), 0);
  }

  await tab.signIn();
  await tab.open("permits?all=yes");
  await showsAsText(id);
  await tab.open("roots?label=__proto__&value=x");
  await tab.sees("Page 1: 1 root,");
  await showsAsText(`${markup}=${markup}`);
  await showsAsText("abc\\u{202e}def");
  await tab.screenshot("hostile-list");
  await tab.press(id);
  await showsAsText(`moved ${markup}`);
  await tab.press("Revoke…");
  await tab.confirm(`because ${markup}`, 1);
  await showsAsText(`${permit.attemptId} of ${id}`);
  await settle(permit, "committed");
  await tab.press(id);
  await tab.sees("Quiescent.");
  await showsAsText(`because ${markup}`);
  await showsAsText(holder);
  await tab.screenshot("hostile-certificate");
  await tab.page.setViewportSize({ width: 400, height: 800 });
  await tab.screenshot("narrow");
  const { name, path } = await tab.download();
  assert.match(name, /^\w[\w-]*\.1\.dsse\.json$/);
  assert.equal(verify(path), 0);
});

scenario("the browser itself refuses to turn a string into markup", async (tab) => {
  await tab.open("roots");
  const other = await tab.page.context().newPage();
  await other.goto(tab.page.url());
  await assert.rejects(other.evaluate("document.body.innerHTML = '<b>bold</b>'"), /TrustedHTML/);
});
