# CI is one pool of jobs

## The problem

CI took from 46 to over 90 minutes on 32 cores, and about 29,000 s of processor time, so most cores were idle for most of a run. It had refused two of the last four submissions.
Five stages ran in series, and each ended with a few long packages. Within a stage the machine was often full, and a sink sheds work that has waited for 250 ms. So CI was both slow and crowded.

## The design

[test/ci](../test/ci/main.go) finds about 1,200 jobs, and runs each once.

- **Builds come first, and then a `sync`.** One large write stalls every node's syncs. Test programs are linked into memory, and the tests share each program that they build. Before, 37 packages each linked their own, and each test of an upgrade linked its release again.
- **The longest chain starts first,** and no job overtakes a longer one that waits for cores. With overtaking, 600 small cases would keep a wide package out until the end.
- **Two limits decide how many run.** The table's cores may add up to three quarters of the machine. The measured load moves that limit: to a quarter while the machine is busier than three quarters, and to five quarters while half of it is idle. Time that the host withholds counts as load.
- **Jobs that only compute run at idle priority,** and count against the limit all the same, since [the host knows nothing of that priority](bugs/tests/mutants-builds-starve-other-stages.md).
- **The table cannot lose a test.** A line can give a test a job of its own, and the package's job then runs all but that test.

| option | why not |
|---|---|
| The table alone | It has a job's mean, and a package's use comes in bursts. It is also wrong on another machine |
| The measured load alone | A job that has just started has used nothing yet, so the pool would start too many |
| Cores of its own for each job | A package that starts sixteen clusters would crowd itself on its few cores. Not tried |
| `GOMAXPROCS` for every job | It would save processor time, but nodes and edges choose their threads only when it is not set, so no test would run as a deployment does |
| Every test's files in memory | No test would meet a real disk's syncs |
| A job for every test | Tests that are serial today share files, and only one test is longer than ten minutes: it waits out the proxy's default timeout |

## What was made cheaper

Times are seconds of processor time. Other work kept the machine's load between 100 and 900 throughout, so wall times would say nothing.

| job | before | after | the change |
|---|--:|--:|---|
| The models, 230 searches | 951 | 645 | Compiling took 582 s and searching 369. A mutant's search ends early, so it is compiled with `-O0`. One of `pass.pml` took 17.0 + 2.5 with `-O2`, 12.9 + 2.7 with `-O1`, and 1.4 + 4.3 with `-O0` |
| The simulator, on a sample of seeds and scripts, twice each | 21.3, 18.5 | 15.9, 14.4 | The heap grows to five times the live data. Nine times gave 14.8 and 14.5. All its tests took 1,169 before |
| The mutants' run of the unchanged code | all seeds and scripts | the tests that caught a mutant | Only those need to pass for a catch to prove something, and the simulator's own job runs the rest. Four of the fifteen sets of seeds still run whole. Not timed |
| `make setup`, with everything installed | every `npm ci` again | 1 | `npm ci` is skipped while its files are unchanged. A first set-up ran that of the TypeScript client five times |

The race detector makes the simulator's scripts 9.4 times as dear, which is about 500 s in all. They have one thread, but they were left, since no check was to be dropped.

Two checks were added, and cost 185 and 237 s: a cluster with edges, and one whose edges are proxies. [The independent check](independent-check.md) had called edges only in the clear, never as proxies, and not in CI.
Both passed at once, with 40 and 112 faults. Edges answered 39,505 calls in frames, and on TLS connections that had been used before, 2,459 JSON calls and 3,144 proxied calls.

## The large jobs

These were run through the pool, a few at a time, on 22 crowded cores with `GOMAXPROCS=8`. The stages had timed no single package, so there is no figure from before.

| job | wall, s | processor, s |
|---|--:|--:|
| integration: `release`, which compiles for four platforms | 611 | 1,525 |
| integration: `console` | 451 | 348 |
| integration: `rolling` | 448 | 569 |
| integration: `kubernetes` | 235 | 329 |
| integration: `temporal` | 175 | 302 |
| integration: the hostile table | 93 | 249 |
| race: `guard/mcpguard` | 197, 204 | 780, 781 |
| race: `internal/cli` | 128, 140 | 647, 656 |
| race: `guard/httpguard` | 68, 56 | 599, 607 |
| race: `internal/server/edge`, with its nodes | 113 | 197 |

## What went wrong

- **Most jobs could not be timed.** At low priority on the crowded machine, the builds alone had not ended after 24 minutes. The first table therefore has measured times for the models, the jobs above and most packages without the race detector, and estimates for the rest. A whole run replaces them.
- **The first guess was that long packages had to be split.** Their sum matters more: 29,000 s on 24 cores take 20 minutes, whatever the order.
- **Stages had hidden a conflict.** Two integration tests delete and rebuild `sdk/*/dist`, which about a hundred cases read. Those jobs now take turns.
- **A shorter limit for hung tests would have dropped a check.** `TestTheShippedTimeouts` skips itself if it has less than twelve minutes.
- **Version 7's saved clusters would not start.** The nodes rightly took the unpacked directories for copies, and waited for a vouch. The test now renames the file by which they tell, since an upgrade finds its data in place.

## What is left

Four tests still [tried again after a stall](bugs/tests/second-tries-needed-no-stall.md). Three whole runs counted no such try, so they were removed. The meter stays for a newer test of balancers, until runs show the same of it.

## The first whole run

It took 28 minutes and about 29,500 s of processor time, beside other work that kept several cores busy, and with a warm cache. Five of 1,188 jobs failed, for three real mistakes, and no test tried again after a stall.
A case of four minutes had an estimate of 15 s, so it started late, and the run ended with a minute of nothing else.

The table now has that run's wall and processor times. Each job keeps the higher of its estimated and its measured cores. Many cases measured 0.0 to 0.2, since they mostly wait, but each begins by starting a cluster, and a hundred at once would starve each other.

The second run had that table, an empty Go cache and the machine to itself. **All 1,190 jobs passed in 24 minutes and 31 seconds,** and no test tried again after a stall. It took about 10 GB of disk and 11 GB of `/dev/shm`.
The code for those second tries is still there. It should go once more runs have shown no need for it.
