# A leaked key that was removed from the trust file was believed again

Status: fixed.

A tester of the archive found it. With the key removed, `archive check` counted its certificates as verified, a restore took a point that only it had signed, and the new trust.json had it again.
It was also known that a restore without `--trust` believed the archive's own keys.

## Cause

Both commands believed every key that the file's keys led to, so that an old file would do. A removed key looks just like a newer one.

## Fix

They believe only the file's keys, and name those that it lacks. What such a key signed "cannot be verified"; at first it was called damaged. `--follow-keys` is the old behaviour, for an operator who has only an old file and no leak. A restore needs `--trust`, or `--without-trust`.

A list of distrusted keys in the file would make strict verifiers refuse it. Guessing from the keys' numbers fails for a service that was added later.

## Cost

A copy of trust.json must be renewed after `rotate` and `service add`. What a removed key signed cannot be restored, so [a rotation now sweeps](leaked-key-ends-restores.md).

## Tests

`TestAKeyThatIsRemovedFromTheTrustFileStaysOut`.
