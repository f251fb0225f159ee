# Lists, running again, and the speed of evidence

## What a line of a list means

A root's id may hold spaces, commas and quotes, so no rule of cleaning is right for every list: trimming turns the root `a ` into
the root `a`. Each line therefore gets all its readings (as written, trimmed, unquoted, with its accents composed or not), and the
cluster is asked about each. Exactly one must exist. A clean line has one reading, and 5,000 are looked up in 0.15 to 0.32 s.

The lookup is `GetRevocation` for each root, not a dry run of `Revoke`, whose error names only the first unknown root.

Not accepted, on purpose: several columns with no header (`a,b` may be two roots, and `a,1` an epoch), `ROOT/EPOCH` on a line
(`team/1` may be a misspelt `team/11`), and lenient quoting (one unclosed quote swallows the rows below it).

## What running it again means

The API pins a set to a request id, but only at the first real call, which comes after the person has confirmed a preview. A root
created in between would be revoked unseen. So the command names every epoch itself, and keeps the set in a file.

Keeping a set has its own danger: next month the same command would find last month's epochs acknowledged, and exit 0 with the roots
live. So newer live epochs are always named, and only a recent, unfinished run with the same reason may still exit 0.

A wrong guess: `--afresh` at first overwrote the saved set, so a bundle of that directory lacked the earlier epochs. A test found it.

## The bundle

All times are from a 32-core machine that was busy with other work (load 35 to 105), so compare them only within a row.
The data is that of `experiments/incident`: 5,000 roots of 300 carriers and 300 effects, and one root with a million effects.

The first export took 6.9 s, and verifying it 1.8 s. The suspect was the signed index, for which the authority renders every
certificate again, but that took 1.0 s and runs beside the rest. One goroutine spent 4.6 s deflating, and escaping text for terminals,
rune by rune, was 27% of the client's profile. Now each piece is deflated where it is fetched and the streams are joined, and plain ASCII is not copied.

| `rootfence bundle`, alternately | runs, s | size, bytes |
|---|---|---|
| one compressor (the parent of "Compress a bundle's pieces in parallel") | 11.5, 9.3, 7.0 | 171,478,520 |
| pieces in parallel | 9.2, 5.3, 4.4 | 171,529,769 |

## A million rows of one root

They took 4 to 10 s, against 2.0 to 2.4 s to verify them. A page's token comes with the page before, so a thousand
round trips through the authority follow one another. Encoding is already off that path, and no process has a hot spot: in 4 s of an
export the sink used 1.0 s of CPU and the authority 1.7 s.

| tried, and not kept | before, s | after, s |
|---|---|---|
| pages of 1 MiB in place of 1,000 rows (one after the other, not alternately) | 6.6, 7.0, 5.7 | 4.6, 4.5, 4.6 |
| `GOGC=800` in the client, alternately | 7.0, 4.5 | 5.2, 3.9 |

Each buys a quarter or so with memory. [Exporting a long ledger](ledger-export.md) has what worked.

## Times of the commands

One run of `experiments/incident/run.sh` at version 2, with the cluster on the same 32-core machine, which other work kept at a load of 35.

| work | command | time |
|---|---|---|
| 5,000 roots, each with 300 carriers and 300 effects | `revoke --dry-run` | 0.2 s |
| | `revoke --out`, 450 MB of certificates | 6.0 s |
| | `bundle`, 164 MB, verified | 6.0 s |
| | `verify` of the bundle | 2.2 s |
| one root with a million effects | `revoke --out` | 0.06 s |
| | `verify --ledger` | 2.0 s |
