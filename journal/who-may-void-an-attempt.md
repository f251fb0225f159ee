# Who may void an attempt, in PostgreSQL, River and the SDKs

## The problem

Two runs on a real cluster gave an acknowledgement and `rejected` for a carrier that then acted. In both, `pgguard`'s
resolver wrote a void row that the holder never had to pass.

- A River worker that never called `Act` ran under `db.Guard()`. It acted 2.8 s after the acknowledgement.
- An asynchronous standby was promoted while a holder was paused. The void was written on the new primary, and the
  holder committed on the old one.

The guides warned of both. A third fault was the opposite: a worker that returned an error, with no resolver, left its
permit open, so its job never ran again.

## A failover

| option | verdict |
|---|---|
| Record the attempt in the database before the work | Not built. An asynchronous standby may not have that row either |
| Void only permits opened after the promotion | Not built. It compares clocks, and a holder can still reach the old primary afterwards |
| Trust the promoted server if replication was synchronous | Not built. It cannot tell whether it was the standby that confirmed commits |
| Name the server by its start time | Not built. After each ordinary restart, every dead holder's permit would need a person |
| Admit the attempt for one system identifier, timeline and database | Chosen. The sink keeps that scope with the permit. The holder checks it in the message that commits, and the resolver in the one that voids |

The holder's check matters as much as the resolver's: an attempt admitted for the old primary can be voided there, so it
must not commit on the new one. The price is that a permit whose holder died in a failover needs a person, also after a
synchronous one. The check costs time too. With 64 callers, a transaction with its attempt's row ran at 0.63 and 0.65 of
a plain one's rate in two runs, where an earlier measurement without the check had 0.79. The machine's load differed.

Two copies with one identifier and one timeline still look like one server.

## A worker that may or may not call Act

The choices of this section and the next were [later replaced](postgres-and-river.md#what-counts-as-proof-in-river-postgresql-and-the-sdks).

Whether an attempt is voidable is fixed at its admission, and the middleware admits before it knows what the worker does.

| option | a job, one at a time | in batches | verdict |
|---|--:|--:|---|
| Never voidable | 12.8 ms | 5,500/s | Safe, but a process stopped in its transaction would hold a revoke |
| Start unvoidable; `Act` fails that permit and takes a voidable one | 16.2 ms | 4,300/s | The default. A death before `Act` still needs a person |
| The owner lists the kind in `OnlyAct`, and `Act` takes the only permit | 11.0 ms | 4,900/s | Offered. It has no such window, but rests on the owner's word |
| Remember that a kind called `Act` last time | | | Not built. It guesses about the next run |

The figures are medians of three runs of `BenchmarkJob`, at a load average near 150. River alone took 3.0 ms.

## A worker's own error

The run may have done half of its work, so it is `unknown` and its key is used. The next key cannot come from River's
attempt number: a snooze gives its attempt back, and a repeated insert makes a second row that counts from 1. So every row
of a carrier walks `work`, `work#2` and so on, past each receipt that is marked as a worker's failure, and stops at the
first success. The job's metadata only remembers how far it got.

The first version ended the permit on every error. That would acknowledge a revoke while a worker's timed-out HTTP request
was still on its way. Holding the revoke for every cancelled context would instead make each cancelled job need a person.
Now an error that wraps a network call's, other than a failure to dial, leaves the permit open while the job moves to its
next key. An error that hides its cause is taken at the worker's word.

## The SDKs' default

In Go, an attempt is voidable only if its effect or its upstream says so. In Python and TypeScript `run` takes a bare
function, and the resolver often lives in another process, so that default would silently take the resolver from every
existing program. There `voidable` is true unless the caller says otherwise, as those guides have always required a
resolver to be able to decide any attempt of its service. `pgguard` does not rely on the flag: it voids only an attempt
that names its database.

## Encodings

With LATIN1 or SQL_ASCII every commit failed, because pgx fills parameters into a simple query only in a UTF8 session. Its
source showed the same refusal for `standard_conforming_strings = off`. The commit must stay one simple query, so its
values are now written in hexadecimal.
