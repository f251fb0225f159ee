# A River job is unique by its key, and UniqueOpts is refused

## The problem

River keeps one row for all the duplicates of a unique job. Each duplicate has a parent of its own, and parents are stopped and rebound separately.
So one row stood for several carriers. Release 0.7.0 scoped the unique key by root, kept the duplicates' carriers in the row as *heirs*, passed the job from heir to heir,
and searched a rebound parent's former roots for equal jobs. That took 472 lines and River's internal pilot interface.

It had 21 cases, and six of them were open: each fix had brought the next bug. One showed under default settings, where a helper that was born after a rebind
[repeated a rebound job](bugs/postgres-and-river/rebound-parents-unique-job-runs-twice.md). Three lost a live agent's job or its follow-up, and two more ran a finished job again.

## Options

| option | verdict |
|---|---|
| Patch the six cases | A row's key is fixed at its insert, and a carrier's roots are not. To find a rebound job, each insert would have to ask about every root's copy of it |
| Scope the unique key by parent | It needs no heirs, but siblings' equal jobs would silently run twice |
| Leave River's uniqueness as it is | A stopped agent's job, or a revoked root's, would swallow a live agent's insert |
| **Refuse `UniqueOpts`, and use twins** | Chosen. Jobs with one parent, key, kind and arguments already made one effect. A trial showed that this holds across a rebind and a revoke |

The program now says who owns a shared job, by inserting it under the common parent. The guard no longer guesses that from the order of the inserts.

## What it costs

- Every program with fenced unique jobs breaks at its first insert, with a message that says what to do.
- Twins count for ever, so a period belongs in the key. A stopped job's twins are inserted and then cancelled, so work that is still wanted needs a new key.
- Each twin has a row. In the case with 61 twins, no row was snoozed more than once.
- Jobs with different arguments cannot be unique together, as they were with `ByQueue`.
- A new worker does not pass a stored job on, so the upgrade drains unique jobs first. It still reads the arguments that an heir left in the row, since the row's own are the stopped parent's.

## Tests

All 21 cases remain. Each now requires the refusal of every unique insert, and then plays its scene with twins. test/integration/river/unique_test.go has the refusal and the stored heir.
