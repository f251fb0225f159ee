import assert from "node:assert/strict";
import { fits, PHONE, scenario } from "./browser.js";
import {
  admit,
  api,
  createKey,
  createRoot,
  nodesOf,
  openTicket,
  rebind,
  settle,
  spawn,
  verify,
  whilePaused,
} from "./cluster.js";

const WIDE = { width: 1280, height: 800 };

scenario("a live root shows what each carrier has done and is doing", async (tab) => {
  const root = await createRoot("busy", ["crm", "tickets"]);
  const planner = await spawn(root, "planner", "task", ["crm", "tickets"]);
  const [closer, writer] = [
    await spawn(planner, "closer", "job", ["tickets"]),
    await spawn(planner, "writer", "call", ["crm"]),
  ];
  await tab.signIn(await createKey("watcher", "auditor"));
  await tab.openRoot("busy");
  await tab.sees("No effects yet");

  for (let i = 0; i < 3; i++) await openTicket(closer);
  await settle(await admit(writer, "a", "POST /v1/notes"), "committed");
  const open = await admit(writer, "b", "DELETE /v1/customers/<b>7</b>");
  await tab.seesRow("Under way: 1 call", "writer", "crm", "DELETE /v1/customers/<b>7</b>", "open", "UTC");
  await tab.seesRow("Latest effects", "writer", "crm", "POST /v1/notes", "committed", "UTC");
  await tab.seesRow("Carriers", "closer", "3 committed", "tickets: key");
  await tab.seesRow("Carriers", "writer", "1 committed 1 open", "crm: POST /v1/notes");
  await tab.seesRow("Carriers", "planner", /none$/);
  await fits(tab, "activity");
  await tab.page.setViewportSize(PHONE);
  await fits(tab, "phone-activity");

  await whilePaused(nodesOf("tickets"), () => tab.sees("No answer from tickets.0"));
  await settle(open, "refused");
  await tab.seesRow("Carriers", "writer", "1 committed, 1 refused");
  await tab.card("Under way").waitFor({ state: "detached" });
});

scenario("a held revoke's page names the operation, and who may declare", async (tab) => {
  const writer = await spawn(await createRoot("held", ["crm"]), "writer", "task", ["crm"]);
  const permit = await admit(writer, "k", "POST /v1/refunds");
  await api("Sink/Settle", { permit: permit.permit, outcome: "open" }, "crm");
  await tab.signIn();
  await tab.open("revoke?root=held");
  await tab.confirm("runaway", 1);
  await tab.seesRow("Revoke", permit.attemptId, "POST /v1/refunds");
  await tab.sees("a key with the role operator can end such calls");
  await settle(permit, "committed");
});

scenario("a second operator finds the incident, and downloads its bundle", async (tab) => {
  const labels = { team: "billing" };
  await createRoot("shelter", ["tickets"]);
  for (const id of ["bill-1", "bill-2"]) {
    const planner = await spawn(await createRoot(id, ["tickets"], labels), "planner", "task", ["tickets"]);
    const worker = await spawn(planner, "worker", "task", ["tickets"]);
    await openTicket(worker);
    if (id === "bill-2") await rebind(worker, "shelter");
  }
  const reason = "INC-9 <i>key</i> leaked";
  await api(
    "Authority/Revoke",
    { labels, requestId: "inc-9", reason },
    "authority",
    await createKey("first", "revoker"),
  );
  await tab.page.setViewportSize(PHONE);
  await tab.signIn();
  await tab.open("revoke?label=team&value=billing");
  await tab.sees(/Already revoked: 2 roots.*by first: INC-9/);
  await tab.press(reason);
  await tab.seesRow("Incidents", reason, "first", "2 roots");
  await fits(tab, "phone-incidents");
  await tab.press(reason);
  await tab.seesRow("Roots", "bill-2", "acknowledged", "1 rebound");
  await tab.sees("was rebound to shelter");
  await fits(tab, "phone-incident");
  const { name, path } = await tab.download();
  await tab.sees(`rootfence verify ${name}`);
  assert.equal(verify(path), 0);
  await tab.page.setViewportSize(WIDE);
  await fits(tab, "incident");
  await tab.card("Roots").getByRole("link", { name: "bill-1" }).click();
  await tab.seesRow("Delegation tree", "planner", "rejected", "made no effect");
});

scenario("a long name stays in its own column", async (tab) => {
  const long = "x".repeat(40);
  let parent = await createRoot(`run-${long}`, ["tickets"]);
  for (const name of [long, "W".repeat(40), "m".repeat(128)]) parent = await spawn(parent, name, "task", ["tickets"]);
  await openTicket(parent);
  await tab.signIn();
  for (const [title, last] of [
    ["Carriers", "1 committed"],
    ["Delegation tree", "accepted-before-cut"],
  ]) {
    await tab.openRoot(`run-${long}`);
    await tab.seesRow(title ?? "", "mmmm", last ?? "");
    for (const size of [PHONE, WIDE]) {
      await tab.page.setViewportSize(size);
      await fits(tab, `long-${title}-${size.width}`);
      const spilling = await tab.page.evaluate(
        () =>
          [...document.querySelectorAll("td, .scroll")].filter((box) => box.scrollWidth > box.clientWidth + 1).length,
      );
      assert.equal(spilling, 0);
    }
    await api("Authority/Revoke", { roots: [{ root: `run-${long}`, epoch: 1 }] });
  }
});

scenario("a search finds the carrier or the epoch that an id or a token names, and nothing else", async (tab) => {
  const root = await createRoot("team/run/7", ["crm"]);
  await spawn(root, "hay", "task", ["crm"]);
  const needle = await spawn(root, "needle", "task", ["crm"]);
  await createRoot("team/run", ["crm"]);
  await tab.signIn();
  /** @param {string} text */
  async function search(text) {
    await tab.open("roots");
    await tab.type("Id contains", text);
    await tab.press("Search");
  }
  await search("team/run/7/1");
  await tab.page.getByRole("heading", { name: "team/run/7 epoch 1" }).waitFor();
  await tab.seesRow("Carriers", "hay");
  tab.page.on("framenavigated", (frame) => assert.doesNotMatch(frame.url(), /rft1_\w/));
  for (const text of [needle.id, `Bearer ${needle.token}`]) {
    await search(text);
    await tab.sees(`One carrier is shown: ${needle.id}`);
    assert.deepEqual(await tab.card("Carriers").locator(".branch bdi").allTextContents(), ["needle"]);
  }
  await search("team/run/7/1/9");
  await tab.sees("No root matches");
  await tab.open("root?root=team/run/7&carrier=team/run/7/1/9");
  await tab.sees("There is no such carrier");
});
