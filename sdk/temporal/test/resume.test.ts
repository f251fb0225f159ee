import assert from "node:assert/strict";
import { test } from "node:test";
import { goesOn, noteOf, readNote } from "../src/resume.js";

test("a wait goes on while its call would be refused", () => {
  const some = { services: 3, suspended: ["mail"], before: ["mail"], guesses: 0, attempt: 4 };
  assert.ok(goesOn(some));
  assert.ok(!goesOn({ ...some, suspended: [] }), "none is suspended");
  assert.ok(goesOn({ ...some, services: 1, attempt: 1_000_000 }), "all are, for long");
  assert.ok(!goesOn({ ...some, attempt: 5 }), "some are, for long");
  assert.ok(goesOn({ ...some, guesses: 1, attempt: 32 }), "it was refused again");
  assert.ok(!goesOn({ ...some, before: ["mail", "pay"] }), "one of two has resumed");
  assert.ok(goesOn({ ...some, suspended: ["mail", "pay"] }), "a second is now stopped");
});

test("a wait goes on from the last wait's note", () => {
  const last = { services: 3, suspended: ["mail", "pay"], before: ["mail", "pay"], guesses: 0, attempt: 5 };
  const next = { ...last, ...readNote(noteOf(last)), attempt: 32 };
  assert.ok(goesOn(next), "a guess has failed");
  const resumed = { ...next, suspended: ["mail"], attempt: 1 };
  assert.ok(!goesOn(resumed), "a resume came between them");
  assert.ok(!goesOn({ ...resumed, ...readNote(noteOf(resumed)), attempt: 5 }), "a resume was not enough");
});
