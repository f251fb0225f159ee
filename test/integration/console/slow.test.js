import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { fits, PHONE, scenario } from "./browser.js";
import { attempt, createRoot, spawn } from "./cluster.js";

scenario("the cluster's page shows the load, and names a slow upstream", async (tab) => {
  await tab.signIn();
  await tab.open("cluster");
  await tab.sees("has the least room");
  await tab.seesRow("Load in the last ten seconds", /node \w/, /\d+% of/);
  assert.equal(await tab.page.getByText("the upstream of").count(), 0);

  const { token } = await spawn(await createRoot("mailer", ["mail"]), "sender", "job", ["mail"]);
  let sending = true;
  const send = async () => {
    while (sending) await attempt("Sink/Commit", { token, key: randomUUID(), payload: btoa("hello") }, "mail");
  };
  const senders = Promise.all([send(), send(), send()]);
  try {
    await tab.sees("the upstream of mail takes");
    await tab.sees("But calls are slow.");
  } finally {
    sending = false;
    await senders;
  }
  await fits(tab, "cluster-slow");
  await tab.page.setViewportSize(PHONE);
  await fits(tab, "phone-cluster-slow");
});
