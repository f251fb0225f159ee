# Why threads wait while cores idle

## The problem

Shortly before the real fleet collapsed on 32 cores, seven cores idled, yet about 24 threads waited for one. The suspect was aligned beats: if all nodes' rounds and ticks fire together, the machine is full and empty in turn, and averages hide that.

## The measurement

`experiments/waiting-threads` reads every context switch of a drill and its nodes. The run was a cut of the real fleet at 16,000 effects a second on ten cores, with the edges and sinks of 0.7.0. It shows the same picture: over three seconds, 7.0 cores were busy and about 18 preempted threads waited.

| if beats were the cause | what was found |
|---|---|
| All ten cores would often be busy | They were for 1.8% of the time. For 93% of it, five to nine were |
| Threads would wait mostly then | 16 waited while five cores were busy, and 18 while all were |
| The load would repeat with the rounds or the ticks | Its correlation with itself falls smoothly: 0.44 at 2 ms, 0.41 at 2.5, 0.34 at 5, and 0.04 at 50 and 100 |

**The kernel left waiting threads where they were.** Of 28,679 preempted threads, 387 went on at another core. One core was busy for 23% of the time and had almost no queue, while each of the others had about two threads waiting. The median wait was 0.07 ms, and the p99 38 ms.

## What follows

Nothing in the rounds or the runners was changed, since spreading their beats would not help.

The cause is not settled. The virtual machine's kernel is started with `sched_vcpu_pack=15`, which by its name packs threads onto few cores. The machine's other 22 cores were overloaded too, which may have misled the balancing between cores.
This was one run. The next steps are to repeat it on an idle machine and on a stock kernel, and to give each process cores of its own. Until then, a p99 from such a machine at over two thirds of its cores may measure its scheduler.
Each switch that the product saves is still one chance less to wait: this run made 49,000 a second.
