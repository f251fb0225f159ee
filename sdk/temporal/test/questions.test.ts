import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Questions, type Withdrawn } from "../src/questions.js";

test("a silent root does not hold up a sweep, and its late answer is used", async () => {
  const questions = new Questions();
  let answer = (_: Withdrawn) => {};
  const silent = () =>
    new Promise<Withdrawn>((resolve) => {
      answer = resolve;
    });
  assert.deepEqual(await questions.withdrawnBy("silent", silent), new Set());
  assert.equal(await questions.withdrawnBy("quick", async () => "all"), "all");
  answer("all");
  await turn();
  for (let sweep = 0; sweep < 2; sweep++) {
    questions.beginSweep();
    assert.equal(await questions.withdrawnBy("silent", silent), "all");
  }
});
