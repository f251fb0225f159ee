import assert from "node:assert/strict";
import { test } from "node:test";
import { certifiedIdle } from "../src/carriers.js";

test("a carrier that another root held is not idle", () => {
  const carriers = [
    { id: "workflow", bucket: "rebound", shared: true },
    { id: "idle", parent: "workflow", bucket: "rejected" },
    { id: "shared", parent: "workflow", bucket: "rejected", shared: true },
    { id: "delegating", parent: "workflow", bucket: "rejected" },
    { id: "helper", parent: "delegating", bucket: "rejected", shared: true },
  ];
  const payload = Buffer.from(JSON.stringify({ predicate: { carriers } })).toString("base64");
  const idle = carriers.map(({ id }) => id).filter((id) => certifiedIdle(JSON.stringify({ payload }), id));
  assert.deepEqual(idle, ["idle"]);
});
