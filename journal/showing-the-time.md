# Showing where the time goes

## The problem

None of the product's metrics was a histogram. With each sink's syncs delayed by 100 ms, a call took 858 ms and `status` said "healthy".
Every study of a revoke's steps needed a patch that wrote stamps to files, and a script that joined them. The patch no longer applied after each rebuild of a tier.

## Histograms that cost almost nothing

| option | why it was or was not taken |
|---|---|
| Prometheus's own histograms, with a label for the service | Each call would look up its labels, and write to shared memory. A thousand services would have half a million series, and the guard, which users import, would depend on the library. Not built |
| a set of histograms for each node, passed down through the configurations | It avoids global state, as the rest of the code does. But it would have changed the constructors of seven packages for figures that decide nothing. Not built |
| **fixed histograms for the process, written for a run of calls or for a sample** | Taken. A stamp is one line, and `base/timing` imports only the standard library |

A loop adds each call to a `Tally`, which writes to the shared histogram only when the bucket changes. That takes 5.2 ns a call. A stopwatch's lap reads the clock, and takes 52 ns.
So a node times one external effect in each 16 of a batch, and a proxy times every call. Each service's upstream has a histogram of its own for `status`, and they are exported as one.

In CPU profiles of `real-fleet` cut to 12,000 effects a second on 8 cores, the stamps had 7 of the edges' 574 samples, 8 of the sinks' 1,177 and 2 of the authority's 1,074. That is 0.6% in all.
Batches are small at that rate, so the share should be less at full size. It was not measured there, and no run compared the program with and without the stamps.

The buckets' bounds are 32, 48, 64, 96 µs and so on. Interpolating in them would show an API that always takes 301 ms as 328.
`status` therefore gives the mean, held within the median's bucket. That is exact for like times, and a few stalls hardly move it.

The first stamps in the replication layer read the shell's clock. The simulator draws a random number at each such read, so they would have changed every seed's history for nothing.
They now use the turn's time, or the process's clock where no message depends on the result. A revoke's stamps do travel in messages, so they must use the leader's clock.

## A revoke's steps

No two machines' clocks are compared. A partition sends three spans with each closed leaf, and the shard takes those of the partition whose leaf came last. Travel is what the shard's span has beyond them.
The drill does the same with the operator's span. So the steps of one revoke add up to its whole time, and the table needs no access to the servers.

| where the timing could go | why it was or was not taken |
|---|---|
| in the leaf | A shard of 0.7.0 would store the unknown field in its log |
| in every `Revocation` | A repeated revoke would no longer get an equal answer, and a bundle would depend on who leads |
| **beside a streamed certificate** | Taken. The command line fetches the certificate again to get it, and so asks about 100 roots at most |

The table is biased in a mass revoke: a shard times no further revoke while 1,024 are pending, so the last ones of a large set are missing. The drill says how many were timed.

## When `status` calls a cluster slow

These are `real-fleet`, cut to 18 s, with the generator on the same 8 cores. Each row is one run, and `status` was asked after 13 s.

| offered a second | live p50; p99, ms | the machine's cores | a call's wait at a leader; in an edge's socket, ms | the first rule said | the rule that was taken says |
|--:|--:|--:|--:|---|---|
| 12,000 | 9; 29 | 63% | 1.5; 0.06 | healthy | healthy |
| 30,000 | 52; 368 | 93% | 5.3; 0.4 | healthy | near its capacity |
| 48,000 | stopped early | 98% | 6.1; 197 | not run | near its capacity, and the edges refuse 19,940 calls a second |

The first rule was a typical wait of 25 ms in one queue. That was a wrong guess: near its limit the cluster spreads a call's wait over a dozen steps, and none of them is long.
Processor time alone is no better. Another program can fill the machine while calls wait 0.2 ms, and 40% of the rate above took two thirds of the cores' time that the whole rate did.
So the rule needs both a full machine and a wait that has begun to grow. The second row's last column follows from its figures, and was not run again. The limits rest on these three runs alone.

A slow disk or upstream is a line of its own, and no problem: scripts wait for the exit status 0 between restarts, and many APIs always take a second.
An edge tells the nodes its load with the poll that it makes anyway. Its own `/healthz` would have been simpler, but needs no key, and the console cannot reach it.

## Not done

- A call that takes an edge's general path has no `batch` or `answer` time, and a guard in a user's own process reports its upstream to nobody.
- `status` names a slow link between nodes, as it did before, and none between an edge and a node.
- There are no OpenTelemetry spans.
- Each query of the dashboard is tested in Prometheus. The file has not been imported into a Grafana.
