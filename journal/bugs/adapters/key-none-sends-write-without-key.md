# A Python write with key=None had no key

Status: fixed.

Found by a tester of the adapters. One call made four orders.

**Cause.** `request` tested whether the option was present, and the SDK repeated the request after each unknown outcome.

**Fix.** `None` means the derived key. So does `null` in TypeScript, and an empty header in both languages. A request with no key is [never repeated](one-read-is-sent-a-hundred-times.md).

**Cost.** None.

**Test.** `test/cases/adapters/key-none-sends-write-without-key.py`.
