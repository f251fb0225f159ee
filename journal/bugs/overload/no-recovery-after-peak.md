# A crowded cluster did not recover from a peak

Status: fixed.

Found by a tester of overload. With 1,000 clients and nodes on 4 cores, almost nothing was confirmed after a peak of 5 s. It also collapsed in some runs with no peak.

**Cause.** Nothing told a client to stop sending. A stream takes 4 MiB unread, and a batch's 250 ms count from when the node reads it. So a node that had once fallen
a second behind worked only for callers that had gone, and their retries kept it there. Each timeout also set off a probe. In a profile of the collapse,
checking calls took a tenth of a node's time, and most of the rest went to messages, probes and a growing heap.

**Fix.** The Go client bounds what a node has not read (client/backlog.go). When a stream has had no answer for 100 ms, its next batch ends with an empty call,
which every release refuses as soon as it reads it. Until that answer, new effects and spawns wait in the client, and after a quarter of their time they get `OVERLOADED` unsent.
If two such markers in a row are late, and the node says that it is crowded, a thin stream rests for four times the delay, and so do the probes. Settlements, and calls to a chosen node, never wait.

**Attempts.** Each is one run of the case's workload, on a machine that had other work.

| | failed, of 1,009,484 | confirmed a second, from 26 s on |
|---|--:|--:|
| before | 951,554 | 0 |
| one unread batch at a time | 654,379 | 20,000 |
| and the rest | 269,123 and 451,877 | 20,000 and 22,000 |

With the bound alone the nodes carried out 88% of all effects, but mostly after their callers' timeout. I did not count abandoned calls in place of the marker,
since a slow upstream or an election would then hold up the node's other services. A deadline in each batch would need clocks that agree, and the node would still have to read it.

**A bug of the first fix.** It took every late marker for crowding, and refused a held call after 250 ms. A tester slowed an idle cluster's link from 0 to 120 ms,
and a guard then refused 119 of 200 effects, for good. Now the node times its own wait for a turn and a processor, and says so in its answer to the marker. A call with no deadline is never refused by the client.
`TestALinkThatHasBecomeSlowHoldsNothingBack` shows the rule.

**A bug of the second.** Calls with a deadline were still refused at a node that had only stalled: a pause of 3 s failed 81 of a guard's 400 effects, and the old client none.
A held call is now refused only for a node that has twice said that it is crowded.

**Cost.** A stream whose calls all wait for upstreams carries an empty call up to ten times a second. At a crowded node, calls may get `OVERLOADED` where they waited.
After all sinks were paused for a whole lease, the held calls got `STALE_VIEW` in 2 of 5 runs, and the old client's in none of 3.
The Python and TypeScript clients send single calls, and have no such bound.

**Tests.** `TestNoBacklogGrowsAtANodeThatIsBehind`, and its neighbours in client/backlog_test.go. test/cases/overload/no-recovery-after-peak.py needs an idle machine.

**At a smaller size it does not show.** The nodes had two cores and the generator two, with 150 clients and 2,000 effects a second, on a machine that had other work.
Peaks of 10,000 and 35,000 a second failed 9 and 6,169 effects, in one run each, and both runs were back at the full rate by 26 s. That says nothing about 1,000 clients.

**With edges and [the door](../../frames-server.md#the-door).** On a very busy machine the script still showed the bug with the door's fixed bounds: none of 20,000 a second were confirmed from 26 s on.
Once the door refused work when crowded, 9,268 were, but the script could not tell, since only 17,268 were confirmed before the peak. Each is one run. It has yet to run on an idle machine.

At a load average of 20 to 70 on 32 cores, the script was right in three runs of three, with 19,938, 20,009 and 19,997 confirmed a second. In the first two, which had the door's first rule, 443,227 and 380,933 effects failed.
The third had [the rule of lag](../../frames-server.md#tuning-the-crowd), and none failed. The one run of a later rule met a load average of 200 to 600, and could not tell.
With the final rule it **still showed the bug at a load average near 200**, with 5 confirmed a second. The script asks for nearly idle cores, and that case is not fixed. Near 110, 20,109 were confirmed, and 20,149 in the next run.
