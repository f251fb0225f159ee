# A rotation put a removed key back into trust.json

Status: fixed.

**Found by** a tester of the operator's tools. A leaked key was removed from the file first, and rotated second. `rotate signing add` wrote it back.

**Cause.** `trustToSave` honoured a removal only for a key that had been replaced.

**Fix.** A key stays out if the saved secrets have it and the trust file lacks it. The trust file is now written before the secrets, or an interruption would make a new key look removed.

**Cost.** An old `trust.json` that is put back no longer gains the active keys by itself. Delete it, and run `rotate rewrite-trust`.

**Test.** test/cases/archive/rotation-trusts-removed-key-again.py and `TestAKeyThatIsDistrustedBeforeItsRotationStaysOut`.
