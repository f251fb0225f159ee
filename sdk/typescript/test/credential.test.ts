import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { credential } from "../src/credential.js";

test("a key file is read again, and an empty one loses no key", (t) => {
  const folder = mkdtempSync(join(tmpdir(), "key-"));
  t.after(() => rmSync(folder, { recursive: true }));
  let readings = 0;
  t.mock.method(performance, "now", () => 1000 * readings++);
  const file = join(folder, "token");
  writeFileSync(file, "first\n");
  const key = credential("", file);
  writeFileSync(file, "");
  assert.equal(key(), "first");
  assert.throws(() => credential("", file), /key file/);
  writeFileSync(file, "second");
  assert.equal(key(), "second");
});
