import assert from "node:assert/strict";
import { test } from "node:test";
import { stampedKey } from "../src/index.js";
import { vectors } from "./support.js";

test("stamped keys are those of the vectors", () => {
  for (const { created, id, want } of [...vectors("keys.json"), { created: "no time", id: "job", want: "INVALID" }]) {
    const key = () => stampedKey(new Date(created), id);
    if (want === "INVALID") assert.throws(key, { reason: want });
    else assert.equal(key(), want);
  }
});
