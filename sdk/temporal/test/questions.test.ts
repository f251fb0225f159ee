import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Questions } from "../src/questions.js";

test("a silent root does not hold up a sweep, and its late answer is used", async () => {
  const questions = new Questions();
  let answer = (_: boolean) => {};
  const silent = () =>
    new Promise<boolean>((resolve) => {
      answer = resolve;
    });
  assert.equal(await questions.isCut("silent", silent), false);
  assert.equal(await questions.isCut("quick", async () => true), true);
  answer(true);
  await turn();
  for (let sweep = 0; sweep < 2; sweep++) {
    questions.beginSweep();
    assert.equal(await questions.isCut("silent", silent), true);
  }
});
