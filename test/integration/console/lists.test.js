import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import { api, attempt, createKey, createRoot, rebind, revoke, spawn, spawnAll, stateOf } from "./cluster.js";

/** @param {string} root @param {Record<string, string>} labels */
const refusal = async (root, labels) =>
  (await attempt("Authority/CreateRoot", { root, services: ["crm"], labels })).refused;

/** @param {number} n @param {string} prefix */
const numbered = (n, prefix) => Array.from({ length: n }, (_, i) => `${prefix}-${i + 1}`);

scenario("a revoke by labels offers a block, which is listed and lifted", async (tab) => {
  const labels = { owner: "ada@example.com", team: "billing" };
  await createRoot("ada-1", ["crm"], labels);
  await tab.signIn();
  await tab.type("Labels", "owner=ada team=billing");
  await tab.press("Search");
  await tab.sees("looks like a slip");
  await tab.type("Labels", "owner=Ada@Example.com, team=billing ");
  await tab.press("Search");
  await tab.press("Revoke all that match");
  await tab.confirm("has left", 1);
  await tab.sees("New roots can still be created with");

  await createRoot("ada-2", ["crm"], labels);
  await tab.press("Block them");
  await tab.control("Revoke 1 root").waitFor();
  await tab.card("Revoked earlier").waitFor();
  await createRoot("ada-3", ["crm"], labels);
  await fits(tab, "block-preview");
  await tab.confirm("has left", 1);
  await tab.sees("Blocked: no root can be created with");
  await tab.seesRow("Roots", "ada-3", "acknowledged");
  assert.equal(await refusal("ada-4", labels), "FORBIDDEN");

  await tab.press("See the blocks");
  await tab.seesRow("Blocks that stand", "team=billing", "has left", "operator");
  await tab.control("Lift…").dblclick();
  await fits(tab, "blocks");
  assert.equal(await refusal("ada-4", labels), "FORBIDDEN");
  await tab.press("Lift the block");
  await tab.sees("No block stands");
  assert.equal(await refusal("ada-4", labels), undefined);
});

scenario("a block ahead of any root names those that it nearly matches, and an auditor only sees it", async (tab) => {
  await createRoot("seller", ["crm"], { unit: "sales" });
  await tab.page.setViewportSize(PHONE);
  await tab.signIn();
  await tab.press("Blocks");
  await tab.card("Revoke and block").getByLabel("Labels").fill("unit=Sales");
  await tab.press("Preview");
  await tab.sees(/do not stop live roots with similar ones.*seller has unit=sales/);
  await tab.type("Reason", "ahead");
  await tab.press("Block these labels");
  await tab.sees("Blocked: no root can be created with");
  await tab.sees("seller has");
  assert.equal(await stateOf("seller"), "live");
  assert.equal(await refusal("next", { unit: "Sales" }), "FORBIDDEN");
  await tab.press("Sign out");
  await tab.signIn(await createKey("reader", "auditor"));
  await tab.press("Blocks");
  await tab.seesRow("Blocks that stand", "unit=Sales", "ahead");
  assert.equal(await tab.control("Lift").count(), 0);
  await fits(tab, "phone-blocks");
});

scenario("exactly one page of roots offers no second, and expiring ones can be listed", async (tab) => {
  await Promise.all(numbered(50, "page").map((root) => createRoot(root, ["crm"])));
  await api("Authority/CreateRoot", { root: "mortal", services: ["crm"], ttlMs: 3_600_000 });
  await tab.signIn();
  await tab.open("roots?contains=page-");
  await tab.sees("Page 1: 50 roots, and no more");
  await tab.open("roots");
  await tab.control("Next").waitFor();
  await tab.page.getByLabel("State").selectOption("Expiring");
  await tab.press("Search");
  await tab.sees("Page 1: 1 root, and no more");
  await tab.sees(/^expires 2/);
});

scenario("an incident is on one page with its whole size, and its roots lead to it", async (tab) => {
  /** @param {string} root @param {string} reason */
  async function cut(root, reason) {
    await createRoot(root, ["crm"]);
    await api("Authority/Revoke", { roots: [{ root, epoch: 1 }], reason });
  }
  await cut("early", "wave: long");
  for (const root of numbered(55, "single")) await cut(root, `wave: ${root}`);
  await cut("late", "wave: long");
  await tab.signIn();
  await tab.open("incidents?contains=wave");
  await tab.seesRow("Incidents", "wave: long", "2 roots");
  await tab.press("Older");
  await tab.seesRow("Incidents", /single-1o/);
  assert.equal(await tab.card("Incidents").locator("tbody tr").count(), 6);
  await tab.type("a root's id", "early");
  await tab.press("Search");
  await tab.seesRow("Incidents", "wave: long", "2 roots");
  await tab.openRoot("late");
  await tab.press("Open it");
  await tab.seesRow("Roots", "early", "acknowledged");
});

scenario("every survivor can be listed, and each is followed to the root that holds it now", async (tab) => {
  const movers = await spawnAll(await createRoot("crowd", ["crm"]), numbered(30, "mover"), "job", ["crm"]);
  await createRoot("haven", ["crm"]);
  await createRoot("further", ["crm"]);
  for (const mover of movers) await rebind(mover, "haven");
  await tab.signIn();
  await tab.open("revoke?root=crowd");
  await tab.confirm("leak", 1);
  await tab.sees("This revoke leaves 30 rebound carriers.");
  await tab.press("Show more");
  await tab.sees("mover-30 (crowd/1/30) still acts under haven, epoch 1");
  await fits(tab, "survivors");

  await rebind(movers[0] ?? assert.fail(), "further");
  await revoke("haven");
  await tab.sees("mover-1 (crowd/1/1) was rebound to haven, epoch 1, and still acts under further, epoch 1");
  await tab.sees("mover-2 (crowd/1/2) was rebound to haven, epoch 1, where it is revoked too, so it has stopped");
  await tab.openRoot("crowd");
  await tab.sees("1 rebound carrier may still act");
});

scenario("a preview counts a shared carrier once", async (tab) => {
  const both = await spawn(await createRoot("pair-1", ["crm"]), "both", "job", ["crm"]);
  await createRoot("pair-2", ["crm"]);
  await rebind(both, "pair-2");
  await tab.signIn();
  await tab.open("revoke?contains=pair-");
  await tab.sees(/Live roots2Carriers1Shared with other roots1/);
});

scenario("no table scrolls sideways on a tablet", async (tab) => {
  await createRoot("a-root-with-a-longer-id-2027-01-06", ["crm"], { owner: "ada.lovelace@example.com", env: "prod" });
  await tab.signIn();
  for (const address of ["roots?contains=a", "root?root=haven", "incidents", "blocks", "cluster"]) {
    await tab.open(address);
    await tab.page.reload();
    await tab.page.locator("tbody tr").first().waitFor();
    for (const width of [320, 600, 768, 900, 1024]) {
      await tab.page.setViewportSize({ width, height: 800 });
      await fits(tab, `width-${address.replace(/\W/g, "-")}-${width}`);
    }
  }
});

scenario("survivors that two epochs may both have counted are not given as an exact number", async (tab) => {
  const labels = { count: "twice" };
  const movers = await spawnAll(await createRoot("twice-1", ["crm"], labels), numbered(12, "both"), "job", ["crm"]);
  await createRoot("twice-2", ["crm"], labels);
  await createRoot("refuge", ["crm"]);
  for (const root of ["twice-2", "refuge"]) for (const mover of movers) await rebind(mover, root);
  await tab.signIn();
  await tab.open("revoke?root=twice-1&root=twice-2");
  await tab.confirm("leak", 2);
  await tab.sees("This revoke leaves at most 14 rebound carriers.");
});
