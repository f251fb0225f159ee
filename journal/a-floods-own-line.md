# A root that floods waits in a line of its own

## The problem

Under [the admission](admission.md), one root's flood of proxied calls [got other roots refused](whose-calls-hang-ups-refuse.md#what-stays), and none of its own calls. That had two causes.
A loop gives each socket a turn, so a root with 5,000 connections made all others wait as long as it did. And an edge with such a backlog refused the calls that followed an answer at once, whatever their root.

## What changed

- A root with over 64 connections, and over an eighth of the known ones, has its sockets set aside. They wait in separate lines, which get the same time as the others.
- An overload alone gets no call refused for following at once. Only hang-ups do.
- Hang-ups must go on for 250 ms, or come again within 4 s, so a process that dies gets nobody refused. The pool in [experiments/hastycallers](../experiments/hastycallers) still recovered within a second, in one run each at 2,200 and 6,600 calls a second.

In these single runs of 10 s the edge had one core. The figures for d8cc11fb, and those for frames before the change, are from the earlier trials.

| | d8cc11fb | before | after |
|---|--:|--:|--:|
| proxied calls on 5,000 connections: those of the flood that were served | 38,180 | 62,484 | 51,062 |
| a quiet root's median, ms | 591 | 336 | 67 |
| calls of quiet roots that do not pause: served, and refused | 80, 0 | 152, 104 | 1,108, 0 |
| frames on 1,500 connections: a quiet root's median, ms | 146 | 181 | 23 |
| its calls: served, and refused | 320, 0 | 300, 1 | 616, 0 |
| a revoke through that edge: median and longest, ms | 156, 319 | 200, 290 | 26, 78 |

## The other options

To leave a backlog to the general path, as d8cc11fb did, serves about half as many calls, and its quiet roots waited longest. To refuse a prompt call only if its root has another under way was built, but it refuses a quiet root that has two callers.
The runs below had the fleet of `peak-four-times` on eight cores, and give the thousands of effects that failed in each. The host was busy, so trust only large differences.

| a prompt call is refused in an overload | 60,000 a second for 10 s on three cores apart, of 691 | 48,000 for 12 s on shared cores, of 667 |
|---|--:|--:|
| always, as before | 219, 222 | 63, 25 |
| if its root has another under way | 131, 138 | 60, 2 |
| never | 176, 113 | 39, 63 |
| **never, and with the rule for one mass hang-up** | 114, 163 | 0.1, 38 |

So the rule that was deleted had not helped. None of these runs collapsed, but most of those on shared cores needed 5 s or more to catch up, with and without it.

## What stays

**HTTP callers still get far less than their share of a deep peak.** In two runs of [the case](../test/cases/stress/http-callers-get-small-share.py), proxied callers got 12% and 13% of the share that callers in frames got, and JSON callers 1%. With no peak they got 96% and 90%.
Most of the proxied service's attempts found no free connection. Our guess is that a bounded pool carries only its size divided by the time of a call, which an overload makes ten times longer. The rest then queue, time out and need handshakes, so no order of refusals at the edge would help.

These come from reading the code, and were not run:

- A connection belongs to its first root. Other roots on a flood's connections wait with it, as behind a layer-7 balancer.
- A flood is not set aside if its connections belong to an API key, or are at most an eighth of the edge's.
- Frames that have waited long in their line are refused by lot, even a root's only call. To spare that call the edge would have to read every token, and in a fleet's overload it would probably spare most calls.
