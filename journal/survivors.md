# Showing what a revoke has not stopped

## The problem

A root with a rebound or an indeterminate carrier was reported as "1 of 1 acknowledged". Only its certificate named the
survivor, and `revoke` fetched that only with `--out`. The status had to carry the survivors, at no cost to the many
revokes that have none.

## Options

The shard already holds each release, which says who keeps a carrier, and each partition's abandoned carriers. Unknown
outcomes were only inside the signed leaves.

| way to learn that there are none | one root of 300 carriers at 12 services | allocated |
|---|--:|--:|
| decode the leaves' tallies | 1.09 to 1.16 ms | 681 KB |
| the partition lists its unknown carriers beside the leaf | 0.20 to 0.21 µs | 128 B |

These are three runs of `go test -bench FindSurvivors -benchmem ./internal/core/authority`, on a shared 32-core VM at a
load of about 10. The first way would add over 5 s to the shards' loops in a revoke of 5,000 such roots.

A third way, deriving the certificate for each status, would have kept the bucket rule in one place. It was not built,
since it does all the work of the first and more. The price is a second copy of the rule for two buckets. The simulator
compares the two on every final certificate that it fetches.

## What was chosen

The partition lists them, and the shard stores the counts and the first ten of each bucket in the root's record when the
revoke becomes final. An empty list differs from an absent one, so a leaf that 378a15c wrote is recognised and decoded.
Such a root's record is left as it was, and its evidence is read for each status. A page of `ListRoots` therefore ends
after 32 of them.

The exit status stays 0 with a rebound carrier: the acknowledgement is true, and scripts rely on its meaning.
