# One spare covers a call until its permit ends

**The problem.** A stdio server's tool can start a helper process at any time while its call's permit is open. The gateway had two mechanisms for that.
A *spare* permit was opened before each call, and kept if the call became a task. If the call instead ended *in doubt*, with a timeout or an error such as -32603,
the gateway released the spare and asked for another permit, an empty *hold*.

A fenced or suspended root gets no new permit. So a call that failed after a fence gave up the permit that it had, was refused the next, and the gateway killed the process to be safe.
A rebound carrier, or every carrier of a resumed root, lost the server's memory, although the server had never started a process. `--no-helpers` did not prevent it.

**How we knew.** A tester's script showed it in 3 runs of 3. Check 17 of the [independent check](bugs/mcp/independent-check-fails-at-the-gateway.md) had shown it before:
5 rows in a run of 7,956 effects, each a rebound carrier's call that was refused after its first root's cut. It was a wrong guess that the checker was out of date there.

**The cause** is the order of two fixes. [The hold for a doubt](bugs/mcp/mcp-timed-out-call-leaves-helper-uncovered.md) came first.
[The spare for every call](bugs/mcp/mcp-settled-call-beside-rebound-sibling.md) made it needless, and it stayed.

## Options

| option | gain | cost |
|---|---|---|
| Keep the spare only if the hold is refused | Mends the script, in about ten lines | A third special case, with both mechanisms still there |
| **Keep the spare for every doubt, as for a task** | Mends it, and deletes the second mechanism | The gateway lists the service's permits once a second while a doubt lasts, as it did before |
| One permit with a part that only the gateway can close | Saves one admission and one settlement for each call, and one line in `permit list` | See below |

The third was designed on paper and not built. The call's row must be written, and its key answered, while the part stays open. So the part needs its own place in
the partition's indexes, lists, checkpoints and restores, its own id for a person, and its own row. That is a second permit in all but name, inside the code that decides acknowledgements.
It would not delete the gateway's side either: the gateway must still learn that the call's half has ended, look for helpers, and hand them to a hold. Starts still need their own permit.
And a gateway is upgraded apart from the nodes, so it would need both ways until every cluster is at version 6.
If the two round trips ever matter, the cheap way is to send a call's admission and its spare's in one batch, which needs no new state.

## What it is now

The spare stays open until the call's permit has ended, whatever keeps that open. Then the gateway looks for helpers once more.
While a fence waits for a doubt, it also looks once a second, so that a helper does not run on until a person comes.
It does not look beside other calls, since a subprocess may be only theirs.
The first version looked during every doubt. A tool that ran one short program after another would then have got a row for each, for as long as the doubt lasted.

That deleted `toolserver/doubts.go`, the hold's three fields for doubts, its check that a suspension had been lifted, and the loop that opened a new spare
after a person had settled one, which only sinks before version 5 allowed.
At a shared process, a call that fails after a fence no longer waits out the declared time twice, and a time that is declared later ends it too.

A doubt no longer leaves an `unknown` row for helpers when its gateway is killed. The call's own permit is still open then, and stands for all that the call did.
That row also stands for a helper that comes and goes during the doubt, as a task's row does.

## A declared read had no spare

[The last section](#a-declared-read-cannot-have-both) undoes this.

A spare is ended by its gateway, by the next holder of that gateway's lock file, or by a person. So the spare of a read under `--reads-have-no-effects`
held a revoke for a person when the gateway was lost, although the read's own permit ended by the declaration. A read that changes nothing starts no helper that acts, so it now gets no spare.
The gateway still looks for helpers before it answers such a read.

**Tests,** in guard/mcpguard. `TestACallThatFailsAfterAFenceCostsNoProcess` and `TestADeclaredReadHasNoSpare` fail without the change.
`TestACallInDoubtMayYetStartAHelper` and `TestAPersonsSettlementUncoversNoHelper` show that no helper is uncovered.
The first version of the rebound case failed with the fix too: its sibling had never called the server, so the process rightly ended with its only user.

## The second reading

A stdio server's helper wrote the time every 10 ms, and each shape ran at a root's own process and at a shared one.

| shape | writes after the acknowledgement |
|---|---|
| A helper starts during a doubt while the gateway is paused, and a declared time ends the call | None. The spare held the revoke |
| Suspend, resume, a helper, and suspend again, all during one doubt | None, and the resumed root kept its helper |
| A helper starts during a doubt that a revoke waits for | None |
| The carrier is rebound during the doubt, and both roots are revoked in turn | None. The helper's hold was under the second root |
| The gateway is killed during the doubt | None |
| A read that is not declared fails, and then starts a helper | None |
| A declared read starts a helper, and is answered during the revoke | None |
| A declared read fails, and starts a helper afterwards | About 140 in 1.5 s, as with release 0.5.0 |
| A declared read has started a helper, and the gateway is paused | About 140 in 1.5 s. Release 0.5.0 kept the revoke pending |

In the last two the declaration is false, since the read's helper acts. The last is the price of giving such a read no spare: the sink cannot tell a paused gateway from a lost one.
A hold for each subprocess that is seen during a read would narrow it, and would give a `committed` row to any read that runs `git log`. So the guide now says that the declaration covers a read's processes too.

One claim above has an exception. If the declared time is shorter than a gateway's restart, it can end a killed gateway's spare as `unknown` before the resolver ends it with no row.

## A declared read cannot have both

We tried to restore release 0.5.0's wait in the table's last row, while still ending the permits of a gateway that is lost.
In one history the gateway is killed during a declared read, and no helper exists. In another it is paused at the same moment, and the server then starts a helper.
The sink gets the same messages in both. If it ever acknowledges the first without a person, it acknowledges the second while the helper runs.

| attempt | why it fails |
|---|---|
| Open a hold as soon as a subprocess is seen | A paused gateway sees none |
| Let the supervisor kill the server when the gateway is silent | The acknowledgement would rest on a clock, and a whole machine can be paused |
| Give a spare only to the reads of a server that has started a process before | The first one is uncovered |
| Hold each `fork` back with a seccomp filter until a hold is open | It would rule the second history out, on Linux. It was not built: without privileges such a filter disables setuid programs for the server and all that it starts |

A pause may cost time, but never a right answer. So a declared read has its spare again, as in release 0.5.0, and the three stakes of a request are one flag again.
`TestADeclaredReadHasASpare` replaces the test of the opposite, and failed before the change.
The price is [a stall](../test/cases/mcp-temporal/mcp-spare-of-a-read-needs-person.py): a gateway that is lost during a read holds the revoke until its lock file or a person shows that it has stopped.
