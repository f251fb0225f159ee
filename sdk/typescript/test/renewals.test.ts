import assert from "node:assert/strict";
import { test } from "node:test";
import { RootfenceError } from "../src/errors.js";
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

test("a node that does not know the numbers gets the renewal without them", async () => {
  const old = async (request: Json) => {
    if ("sender" in request) throw new RootfenceError("INVALID", 'unknown field "sender"');
    return request;
  };
  assert.deepEqual(await orderedRenewal({ root: "run" }, old)(), { root: "run" });
});
