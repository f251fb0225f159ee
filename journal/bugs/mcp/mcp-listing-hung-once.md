# A stdio server's list of tools once did not come

Status: open.

**Found by** one run of `TestProcesses` in guard/mcpguard, at a load average near 180. A gateway that was starting got no answer to `tools/list` in its minute, and refused to start with that message.
It came a second time in `TestAPersonsSettlementUncoversNoHelper`, at a load average over 500. No stacks were taken.

**Cause.** Not found. One of the pages has 1 MiB. Reading the exchange and the socket's reader showed no lost wake-up, and 1,649 starts in a loop, five at a time, all passed.
A second reading found none either: a caller is registered before its request is written, and only the reader or the caller takes it out.
The minute also covers the start and the handshake, so a slow start may have left the listing little of it. That is a guess.
A third reading found nothing in the socket's reader. Four subtests of `TestProcesses` then passed 320 times in all, with 16 threads, the cluster and the servers pinned to one core of a busy machine.
Fault tests that pause processes were running on the same machine, but nothing shows that they paused this one.

**Open.** It has no test, since nothing makes it repeat at will. When it does, take the stacks of the gateway and of the server before the minute ends.
