# One report for every stop, and one parser for labels

## The problem

Trials of 0.3.0 found commands that exited 0 while an agent went on. They were of two kinds.

- Text was taken for one odd value. `--label owner=ada,team=billing`, which is what `root list` prints, blocked the owner `ada,team=billing`.
  A plain revoke fails when nothing matches, which had hidden this. A block must succeed then, and so must `provider set`.
- `suspend` had words of its own, and the console a third set. Only `revoke` knew of shared carriers and observed services.

## Labels and lists

| option | why not, or why |
|---|---|
| split at every comma | breaks `team=a,b`, which was allowed and tested |
| refuse every comma | refuses what the program itself prints |
| **split at a comma that `NAME=` follows, and quote the rest** | chosen. Only `dn=CN=ada,OU=eng` stays ambiguous, and is refused with the way to quote it |

The printer quotes whatever the parser would read otherwise, and a fuzz test holds the two together. A test walks every command and fails on a flag
with pflag's own list parser. It caught a new flag within the hour. The price is that `root create` also refuses odd values until they are quoted.
Leaving it alone was worse: a root with both labels in one value escapes a later revoke by `team`.

No parser can know that `unit=Sales` meant `unit=sales`. Folding the case of every value would revoke the wrong person where ids are case-sensitive, as base64 subjects are.
So only values with an `@` are folded. For the rest, a block that matches no live root looks for live roots that nearly match, names them and exits 1.
It is still set, since refusing would leave no way to block a label that happens to resemble another.

Blocks are checked in `Apply`, so the folding starts at version 4. Final roots are filed under the folded value from then on, and a list reads both spellings.
A root that became final earlier, with capitals in its address, is found only by its own spelling. Filing them all again was not worth a pass over the history, since they no longer act.

## The report

`revoke` found out whether a leaked token still acts by reading certificates from holder to holder. That cannot serve a suspension, which has no certificate.
The console asked each holder for its state, and guessed wrong once a holder had passed on any other carrier.

A carrier's birth root already has its current holders, since rebinds and releases are decided there. `GetStopReport` reads them, and asks each holder's shard for its state.
It only reads, so no entry or rule of the protocol changed. It is not one snapshot: a rebind may come a moment later, as it may after any answer.

| where the words are made | why not, or why |
|---|---|
| only in the node | `revoke` must report while shards are down, from the states that it has |
| in each client | that was the fault |
| **in one Go package, which the node and the commands both call** | chosen. The console shows the node's findings and next steps, and its copy of the advice is gone. It still words the lines that carry links |

The command asks only about epochs that share a carrier, so a revoke without any makes no further call. What the cluster does not answer is reported as "may still act".

A shared carrier does not change the exit status of `suspend`, as it does not for `revoke`: sparing it was the purpose of the rebind. Naming its token does,
since the operator then meant that very carrier.

## Amending many

Reading a ledger export as a list of roots, as other commands do, would have amended every unknown effect of those roots. A person who keeps three rows of thirty means three, and an amendment is for good.
So a list with keys means its rows, and each must be found in a ledger before any is amended.

## Pages of incidents

The next page used to be the cuts before a time, so a long incident came again with a part of its size. Each page now reads from the newest cut, and skips the incidents that earlier pages had.
A deep page therefore costs as much as all before it. That has not been measured.
