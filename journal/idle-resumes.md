# A Resume that ends nothing

## The problem

`OVERRULED` tells a caller that its Resume has taken effect, so that effects may have committed. A retry must get it too, so the shard answered from its state: a suspension that no longer stood had been resumed.
But a suspension also stops standing when its key's next one replaces it. And an archived root's tombstone had no suspensions at all, so every number counted as resumed.

## The options

| option | result |
|---|---|
| Answer `OVERRULED` only if this very request ended one | A retry whose first answer was lost would be told that nothing happened |
| Look for the resume in the audit log | It may be in the archive, and a Resume must not wait for the store |
| Record which numbers were replaced, and keep the numbers in the tombstone | Chosen, from version 6. A root that was never suspended stores nothing more |

The record has the last 256 replaced numbers, as it has that many request ids. An older one, or one that was replaced before version 6, still counts as resumed, which errs towards "effects may have committed".
A tombstone from before version 6 gives `REVOKED`. That is wrong only for a Resume that is retried after its root has been revoked and archived.

The tests are `aResumeOfAReplacedSuspension` and `TestAResumeOfAnArchivedRootSaysWhetherOneEndedItsSuspension`, in internal/cli.
A second reading resumed a replaced, a resumed, an overtaken and an unused number, after a revoke and again after the archive's time. Only the resumed one got `OVERRULED`.
