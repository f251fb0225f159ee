# A server's thread went on after its carrier's stop

Status: assumed. A part was fixed, and the promises leave out the rest.

It was a known limit, which a tester of the connectors reproduced. A tool answered and left a thread that wrote. Its carrier was stopped, and the thread went on for as long as a sibling lived.

**Cause.** A process ended only when all its carriers had.

**Fix.** The gateway watches each carrier that has called a tool. When the sink refuses one, it asks the authority whether an operator stopped it, since a seal must not end the process.
If so, the process is killed once [its other work is over](stop-breaks-siblings-round.md).

**Cost.** The siblings lose their state at such a stop, unless the gateway has `--no-helpers`. Each process costs the sink up to 40 checks a second, so with 300 callers a stop is noticed within 8 s.

**Still open.** The acknowledgement does not wait for the kill, and a root's revoke leaves the process to a rebound carrier. The promises assume that a result ends a tool's work.
A permit for each carrier that lasts as long as the process would close the first gap. It was weighed and not built: every revoke and seal would then need the gateway, and every stop would wait for the siblings' calls,
which [an earlier case](missing-resource-holds-revoke.md) forbids.

**Test.** test/cases/connectors/stop-leaves-servers-thread.py. It first allowed the kill one second, and now allows the time in which the same gateway ends three other processes. What is open has stop-is-acknowledged-beside-servers-thread.py.

**Why the rest is assumed.** Only the end of a process proves that none of its threads runs. To wait for that would make every revoke and seal need the gateway, and every stop wait for its siblings.
The promises already assume that a result ends a tool's work. The late kill stays, and gets no further patch.
