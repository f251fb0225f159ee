# How the drill judges a run

## The problem

A fence that checks itself against its own ledger proves nothing: a sink that forgets an effect forgets it in the certificate too. The
judge must be outside the product. It must also be sound, because under faults many requests end with no answer, and one false alarm in
a hundred million effects would teach everyone to ignore it. And it must handle a storm's 13 million effects in seconds.

## Options

| option | verdict |
|---|---|
| A linearizability search against a model of the fence | Not built. Its cost grows with the calls in flight on one key space, and a busy root has hundreds at once. The promises need less than a total order. |
| Compare the ledger with the certificates | Kept as one step. Alone it misses everything that both agree on, such as an effect that is in neither. |
| Direct rules over a record of intervals | Chosen. One pass over the ledger and one over the record, both in parallel. |

## The rules

Every request has a time from before its first attempt left, and one from after its last answer came, on one monotonic clock. The only
order that the checker ever uses is "sent after that was answered". Each request ends as confirmed, `REVOKED`, refused (every attempt did
nothing) or uncertain, and an uncertain one may have gone either way. Upstreams keep their own record. Their clocks are read before and
after the run, and the error is given to the product.

Three cases needed thought.

**An atomic effect that is in flight at the acknowledgement.** No clock outside the log can say on which side it committed. It need not:
the certificate is in hand by then, and its count is frozen. A late commit shows as a ledger with more rows than the certificate counts.

**`REVOKED` and rebinds.** The answer is final, so it is wrong if any root that surely holds the carrier had not yet been asked to
revoke, even when the rebind was confirmed only afterwards. A rebind with an unknown outcome makes its root a possible holder: enough to
justify the bucket `rebound`, not enough to demand it.

**The lease.** The client steers traffic away from a node that is cut off, so live traffic hardly tests promise 7. The drill sends its
own probes to that very node, from a lease after the cut until healing begins.

The audit adds what a short run would not reach: each revoked root tries an effect and a spawn after all faults, each certificate is
fetched again, and the oldest keys are replayed. Since refusing everything keeps every promise, each service must also accept a tenth of
what it was offered outside faults. The bar is low on purpose: an overloaded run is slow, which is the limits' business, not wrong.

## Does it catch anything?

`internal/dev/drill/check` has a small model fence. Its tests plant about fifty faults in it, one at a time, and require the right promise to
fail; a dozen awkward but legal histories and forty random ones must pass.

That tests the rules, not the plumbing. So seven one-line faults were also planted in package `sink`, in a scratch copy, and run on real
processes: 12 s at 1,000 effects a second, 20 revokes, a slow upstream, and one service cut off for 5 s. The unchanged code passed.

| planted | promises reported broken | most frequent finding |
|---|---|---|
| The fence is ignored | 1, 4, 5 | 441 effects accepted after the acknowledgement |
| A leaf hides open permits, so there is no drain | 1, 4 | 13 wrong counts, and 12 effects real after the acknowledgement |
| The export loses one row of each partition | 2 | 2 confirmed acceptances missing |
| A leaf drops a tally, and is signed | 4 | 26 wrong counts, and 23 wrong buckets |
| Known keys are not looked up | 1, 2, 6 | 2,248 double commits |
| Grants are ignored | 5 | 1,133 answers of `REVOKED` to rebound carriers |
| The lease never runs out | 7 | 1,186 effects accepted while cut off |

## What it cannot see

An atomic stand-in's state lives in the partition, so for an atomic effect whose answer was lost and that was never replayed, the ledger is
the only witness. An upstream that acts between the product's acknowledgement and its arrival at the operator is caught by the count, not
by the clock. The drill never abandons a permit and never starts a second epoch.

## The generator must stay out of the figures

Twelve million tokens and every effect's record are in slabs without pointers. One collection beside a million tokens took 22 to 38 ms of
one core as strings, and 0.6 to 1.1 ms in slabs (`go test -run xxx -bench Collect -cpu 1 ./internal/dev/drill/load`, on a busy machine).

A wrong guess: that one goroutine sends 50,000 effects a second with ease. In the first storm each was a third busy, mostly in cache and
TLB misses on the tokens, and when other work starved the machine they fell 4.9 s behind. Now each sends 25,000, and the report shows the
generator's own lateness for each second, so that its stalls are not taken for the product's.

Another: that collecting at 25% growth, which keeps a 9 GiB generator from doubling, is free. With one-shot carriers the heap starts small,
and the generator collected 222 times in 26 s. It now keeps an untouched floor of 256 MiB for each core under its heap.

In the first storm the audit of 13.5 million rows and 5,001 certificates took 21 s. The generator used 15 µs of CPU an effect, most of
it in the client and gRPC.
