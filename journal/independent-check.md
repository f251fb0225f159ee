# The independent check

## The problem

The drill and the simulator were written with the product, and share its authors' idea of what can go wrong. The drill also
never holds a permit itself, starts no second epoch and leaves the client to retry, which hides what each reason claims.
`test/independent` was written from the manual's promises, and shares no logic with either, or with the verifier.
Its 27 checks are in [checks.go](../test/independent/checks.go), and each run prints them.

## The choices

| choice | why |
|---|---|
| Stories of five epochs that pass carriers only among themselves | Each is judged alone, so the audit runs on all cores and holds few ledgers at once. A call costs 32 bytes until then |
| Nine calls in ten make one attempt, and half of those that fail are never retried | A retry that succeeds hides a false "did nothing". Here the ledger shows what the one attempt did |
| The evidence is read after a last loss of power on every node | Otherwise the ledger could be served from memory |
| Every rebind is repeated after the last revoke, and again after the last loss of power | Each unknown outcome becomes success or `REVOKED`, and the ledger and the earlier answers must agree with it |
| Tickets' numbers and payments' balances must be 1 to N | An entry that is applied twice after a restart leaves the ledger right, and the service wrong |
| An external service inside the check | Its holders stall, die, give up and ask late, and it knows the instant of each effect |
| Faults overlap only across tiers, and only one node of a tier is ever left corrupted | One member must keep a good copy, and damage to a store lies unseen until it is read |
| P2 and P5 are timed against kills and cut links, not pauses | A signal does not stop a busy process at a known time |
| Fresh clusters in turn, of 18 processes and of 3, until the totals are reached | Six tiers take ten times the faults of one. A slow machine takes longer, and checks no less |

The seed fixes the draws, not the timing, so a failure may not repeat. The cluster is kept instead, with its logs and `faults.log`.

## What it found

**A rebind that happened was answered `REVOKED`** (seed 1, check 13). The carrier committed 36 effects under a root that it had been
refused. The audit log showed the rebind, the new root's revoke 26 ms later, and then came a pause of an authority node. The node's own
retry met the release. The home shard now [remembers the rebind](repeated-rebind.md), and the retry succeeds.

**Lists of permits took a partition down for good** (seed 2, check 27). Three minutes after the last fault, one external partition still
had an election every few seconds. The first guess, many failed rows under one key, was wrong: those are already filed apart. Each
`ListPermits` sorted every open permit on the group's goroutine, and nothing could settle meanwhile. Every process of a service polls, so
this needs no fault. With 30,000 open permits and 200 pollers, for 10 s:

| | lists served | admissions | leader changes |
|---|--:|--:|--:|
| before | 1,830 | 15, and 12 failed | 12 |
| filter first, one page for equal requests, and a rest in proportion to the work | 11,840 | 346, none failed | 0 |

An index of due permits was not built. It would not bound the case in which all are due.

**The manual overstated what a request id does** (seed 7, check 21). It promised `KEY_REUSED` for any reuse with another selector, but a
revoke that names exact epochs never reads the id, by design and by an older test. Checking it would add a read and a commit at a second
shard, which could then hold up a revoke that has no doubt about its targets. The manual now says so, and the probe that
expected a refusal was replaced by one that such a call hits exactly the epoch that it names. A second reviewer found that replacement
too weak, since its epoch had already ended. Later revokes of live epochs now carry the used id as well.

**The build with faults never shrank a removed table**, because its file system hid the real one. So no fault test had reached that code. It does now.

## Does it bite?

`go test ./test/independent` plants 48 violations in a true history. Ten of the simulator's mutants were also built as real
programs, and run for 10 to 30 s at up to 10,000 calls a second. Each failed:

| rule removed | checks broken |
|---|---|
| draining permits | 1, 6, 7, 8, 11, 17 |
| releasing only after the drain | 7 |
| `REVOKED` only after the last release | 18, 19 |
| the lease | 2 |
| replays | 3, 4, 14, 15, 16, 18, 21 |
| a holder is spent once it has failed | 22, 23 |
| no twins | 24 |
| the log's sync | 21 |
| the fence | 12 in one run, 27 in another |
| entering a rebound carrier in the new manifest | 27 |

A cluster that stalls fails check 27 and is not audited, so the last three show fewer checks than they break. A build that refuses
a repeated rebind breaks 7, 13, 18 and 21 within 4 s, with no fault.

## Runs after the two fixes

On a 32-core VM with a load average above 50, most of it from other work. None had a violation.

| seeds | flags | faults | effects | time |
|---|---|--:|--:|--:|
| 1 (18 processes) | the default rate and duration | 74 | 20,705,379 | 73 s |
| 2 (3 processes) | the same | 7 | 11,014,165 | 62 s |
| 21, 23, 31 (18 processes) | `-rate 15000 -duration 55s` | 327 | 1,880,206 | about 70 s each |
| 22, 24, 26, 28 (3 processes) | the same | 55 | 2,592,763 | about 70 s each |

## What it does not cover

- The proxy, the MCP gateway, the other guards, key rotation, vouching and adding a service.
- Roles other than the operator's, narrowed tokens, the limits, `SignIndex`, and the lists of roots and carriers.
- A real loss of power. The `faults` build drops unsynced writes, but not renames or deletions that were never synced.
- How long recovery takes, and progress during a fault. It allows three minutes; the drill's fault rows time both.
- A certificate's `waitingOn`, `why`, `counts`, `cut`, `releases` and manifest digest. `rootfence verify` reads one final certificate in a hundred, and no bundle.
- Spawns and rebinds of several carriers at once, revokes by issuer, damaged page tokens, and which reason refuses a stale view.

## The full runs

None had a violation.

| commit | seeds | faults | effects | time |
|---|---|--:|--:|--:|
| 4508f01 | 201 on, five clusters | 238 | 120,447,710 | 365 s |
| c8f23b6 | 201 on, five clusters | 319 | 115,758,311 | 310 s |
| c8f23b6, with the stricter probe and tables that shrink | 301 and 302 | 109 | 47,231,714 | 126 s |
| 9414321 | 401 on, five clusters | 254 | 144,763,262 | 442 s |

A run on d6fa8d4 was stopped after three clean clusters (148 faults, 62 million effects) because the sink had changed since.
