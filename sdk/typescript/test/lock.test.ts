import assert from "node:assert/strict";
import { closeSync, mkdtempSync, openSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Lock } from "../src/lock.js";

test("a lock proves nothing about a Pod on another machine", (t) => {
  const dir = mkdtempSync(join(tmpdir(), "lock"));
  t.after(() => rmSync(dir, { recursive: true }));
  writeFileSync(join(dir, "lock"), "random");
  const name = (machine: string, kubernetes: string): string | undefined => {
    Object.assign(process.env, { ROOTFENCE_MACHINE: machine, KUBERNETES_SERVICE_HOST: kubernetes });
    const fd = openSync(join(dir, "lock"), "r+");
    const { holderPrefix } = new Lock(fd);
    closeSync(fd);
    return holderPrefix.split(".")[0];
  };
  assert.equal(new Set([name("", ""), name("a", ""), name("b", ""), name("", "unused.invalid")]).size, 4);
  assert.equal(name("a", ""), name("a", "unused.invalid"));
});
