import assert from "node:assert/strict";
import { test } from "node:test";
import { goesOn } from "../src/resume.js";

test("a wait goes on while its call would be refused", () => {
  const some = { services: 3, suspended: ["mail"], before: ["mail"], waits: 1, attempt: 4 };
  assert.ok(goesOn(some));
  assert.ok(!goesOn({ ...some, suspended: [] }), "none is suspended");
  assert.ok(goesOn({ ...some, services: 1, attempt: 1_000_000 }), "all are, for long");
  assert.ok(!goesOn({ ...some, attempt: 5 }), "some are, for long");
  assert.ok(goesOn({ ...some, waits: 2, attempt: 32 }), "it was refused again");
  assert.ok(!goesOn({ ...some, before: ["mail", "pay"] }), "one of two has resumed");
  assert.ok(goesOn({ ...some, suspended: ["mail", "pay"] }), "a second is now stopped");
});
