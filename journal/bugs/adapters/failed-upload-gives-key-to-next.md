# A failed upload gave its key to another upload

Status: fixed.

Found by a tester of the adapters. After one 429, a job's second form took the first one's key, and every retry got `KEY_REUSED`.

**Cause.** TypeScript spelled every form, blob and stream alike when it looked for a kept key.

**Fix.** A kept key is matched by the body's digest, without a form's boundary. Writes get their numbers in the order of their calls, and wait for a body only if a key is kept for the same URL.

**Cost.** None.

**Test.** `test/cases/adapters/failed-upload-gives-key-to-next.py`.
