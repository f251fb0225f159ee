# The proxy follows a 307 itself, with a permit for each hop

## The problem

A 307 or 308 means "not processed", so it freed its key. The client followed it with the same key, and the request at the location took that key.
A retry from the first URL then had another digest than the key's row. To avoid a false `KEY_REUSED`, the proxy had to decide whether two requests were copies.

Eleven fixes built that decision: notes kept in given-up attempts, remarks in rows, a trail of moves, and a table of five ways in which clients spell a URL.
Two wrong answers remained. A request that never followed its 307 was told `committed` when another body took its key at the location.
A client that respelled a location got 422 for an effect that had happened. The row holds only the digest of the request that took the key, so no further guess could be right.

## Options

| option | result |
|---|---|
| More spellings and more notes | Each covers one more client. The first wrong answer stays |
| Follow inside the first permit | A rough patch was +27 and -541 lines, and passed both scripts. It was rejected for the reasons below |
| **Follow with a new permit for each hop, under the first request's key and digest** | Chosen. It needs no new call, field or version |

Following inside one permit was the plan. Reading the resolver's contract ended it:

- Every hop would carry one `Rootfence-Attempt`. The middleware in `examples/http`, which the guide tells owners to copy, refuses an id that it has seen. So the second hop would get 503.
- An API that accepted the id twice would be worse. If the proxy pauses between two hops, the resolver finds the attempt finished with a 307, and the permit closes.
  The revoke is acknowledged, and the proxy then wakes and sends the next hop. An id for each hop does not help, since the resolver is asked about only one.
- The proxy would have to check the scope, `--allow`, `--no-effects` and `--job-never` for each hop itself. A proxy outside a node does not know `--allow`, so that needed a new call.
  Hops whose declarations differed would have been refused, and the ledger would have named a URL at which nothing happened.

With a permit for each hop, the sink makes all those checks as it does for any call, and a fence stops the next hop.
The key is free for a moment between two hops. A copy that takes it has the same digest, so the first request gets `IN_PROGRESS` or a replay.
Another request that takes it makes the first one get `KEY_REUSED`, which is true, since that one never ran.

## What it costs

A hop takes two entries, as it did when the client followed it. The notes, at least three more entries for each hop, are gone, and so is the second upload of the body.

The API now gets one `Idempotency-Key` at every hop, as it would from a client that called it directly. It used to get one for each URL,
so a sibling's repeat could act twice where the location changed with each try.

A key that took effect at a location before the upgrade has that location's digest. Its retry from the first URL now gets 422, whose text says that the key's request may have taken effect.
Keeping the old guess for those keys would have kept all of its code.

A request without a key still gets its 307. It has no retry to confuse, and some clients take their base URL from a redirect.

## A second reading

**A lost 307 used its key for good.** The proxy was killed, or paused, after the API had answered a hop. The resolver of `examples/http` calls every status from 304 to 499 `refused`,
so the key was settled. Each retry then got a 307 with no `Location`, and the request could never be made. A lost 429 or 401 did the same.
Now a `refused` finding whose status would have freed the key settles as `not_processed`. Changing the example would not have helped the APIs that have copied it.
An endpoint's own `not_processed` still decides nothing, since it might mean that the request has not arrived yet. `hopfaults_test.go` has these tests.

**`TestARedirectedRequestHasOneAnswer` raced the archive.** Its root left the nodes 100 ms after its certificate, and from then on a replay has the receipt without the answer, which is 424.
The test passed only if its last retries came first. Pausing single nodes for up to 2 s never showed that in 60 runs. Retrying for 4 s more, with longer pauses in most runs, failed 35 of 40, all with that 424.
The first failure's output was not kept, so this is the only cause that was found, and not a proof. The test now checks a root that stays, and one that has left.

These found nothing:

- Six copies of each of eight requests ran through four hops on three proxies, and each request acted once.
- A proxy that was paused in its first hop woke after the revoke, and sent no second hop.
- In a mixed cluster, a node of 0.5.0 replayed what a new node had followed. A key that took effect at its location under 0.5.0 got 422 from the first URL, as described above, and did not act again.

## Tests

`guard/httpguard/hops_test.go` replaces the tests of notes and trails. Its API refuses an attempt's id twice, as the example does.
