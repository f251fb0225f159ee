import assert from "node:assert/strict";
import { test } from "node:test";
import type { Json } from "../src/messages.js";
import { orderedRenewal } from "../src/renewals.js";

test("a renewal's retry keeps its number, and the next renewal has a higher one", async () => {
  const echo = async (request: Json) => request;
  const attempt = orderedRenewal({}, echo);
  const [first, second, retry] = [await attempt(), await orderedRenewal({}, echo)(), await attempt()];
  assert.deepEqual(retry, first);
  assert.equal(second.sender, first.sender);
  assert.ok(Number(second.sequence) > Number(first.sequence));
});
