# Python's calls are pooled, and awaited without threads

## The problem

A trial of 0.7.0 as a new user timed calls on an idle cluster with TLS and an edge, on four shared cores.

| call | Python 3.12: ms | CPU, ms | a second | Node 20: ms | CPU, ms | a second |
|---|--:|--:|--:|--:|--:|--:|
| the proxy, without the SDK | 3.2 | 0.4 | 1,250 | 4.6 | 2.4 | 780 |
| the proxy, through `current()` | 6.4 | 2.7 | 400 | 5.6 | 4.1 | 490 |

Python went through urllib, which makes a TLS connection for each request, and each awaited call took a thread.
On Python 3.11 an opener also loaded the system's CAs for each call, for 49 ms of CPU. In both languages an untrusted proxy gave `OUTCOME_UNKNOWN`, although nothing was sent.
The goal was that an SDK adds under a fifth to a plain call.

## Which library

These are plain calls through the proxy, in six turns, on the rig that is described under Results.

| library | CPU for a call, ms | |
|---|--:|---|
| `http.client` | 0.28 to 0.44 | It has no pool. The SDK had one of its own, for nodes only |
| urllib3 2.8 | 0.57 to 0.83 | Chosen for calls that block |
| aiohttp 3.14 | 0.60 to 0.66 | Chosen for calls that are awaited |
| httpx 0.28 | 0.80 to 1.29 | One library would have served both, and users had expected it |
| httpx, awaited | 1.15 to 1.81 | It takes two to three times aiohttp's CPU before the SDK has done anything |

Sending blocking calls through aiohttp too was not built. Each would cross to another thread and back, which the awaited calls show to cost up to 1 ms here.

## The design

- **The logic is written once, as coroutines.** A blocking caller runs them in its own thread, where every wait blocks and so none yields. Only `_steps.py` and `Pool` know which kind of caller they serve.
- **Awaited calls run on one loop of the package's own.** A pool for each caller's loop would spare two thread switches. But it would reconnect for every `asyncio.run`, and a loop that is not running does not see its idle connections close.
  A tool that blocks its loop for a second would also make a node look silent. The package's loop keeps the documented rule too, that a cancelled call goes on with its retries.
- **A request is unsent only if making its connection failed.** Both libraries are hooked at that step, so no list of exceptions decides it.

The libraries had these traps. `test_proxies.py` runs its tests on both libraries.

| trap | what is done |
|---|---|
| aiohttp repeats a GET, a PUT or a DELETE whose reused connection breaks | The connector refuses an attempt's second connection |
| aiohttp's read timeout starts only once the body is sent | The attempt has a deadline of its own, which moves with each part of the answer |
| urllib3 respells a target's escapes and brackets, so a retry through the other library would be another request | The target is passed in a form that urllib3 leaves alone |
| urllib3's queue has a lock that a fork can copy while it is held, and it keeps connections for ever | A deque replaces it, and a connection expires after 50 s |
| A forked child that collects its parent's sessions would close them | The loop's frame holds them, and never ends. The tests pass on Python 3.11 and 3.14 |

`Runs` could not simply take its client's CA, since a program of 0.7.0 may have a private CA for the nodes and a public one for the proxies. It tries the client's first, and the system's if the certificate is refused.

TypeScript stays on `fetch`, which pools already, and which programs configure. Its cost was three `Request` objects, two abort controllers and an aborted timer for each call. It now builds one `Request` of its own, and a call with one proxy has no watcher.
`fetch` takes no CA without another package, so its `Runs` still needs `NODE_EXTRA_CA_CERTS`, and the error says so. The two changes were not timed apart.

## Results

`experiments/clients` ran three turns, with the old and the new SDKs alternating, on ten reserved cores of a machine whose other cores were very busy. The cluster had three replicas on a memory disk and no edge, which makes the plain call short and the goal harder.
Each time is the median of 300 calls. The plain call was timed in the same process, and took 1.1 to 2.5 ms. A rate is from half a second of 8 threads, or of 64 tasks, so the rates are rough.

| call, and the plain call beside it | | time, as a multiple of the plain call | CPU, ms | calls a second |
|---|---|---|---|---|
| `request`, `http.client` | before | 2.42, 3.05, 2.56 | 2.15, 2.12, 2.15 | 699, 518, 670 |
| | after | 1.06, 1.59, 1.07 | 0.81, 0.61, 0.67 | 742, 1,132, 1,159 |
| the same with two proxies | before | 3.14, 3.53, 3.60 | 3.18, 2.97, 3.27 | 599, 387, 399 |
| | after | 1.29, 1.73, 1.34 | 1.05, 0.78, 1.04 | 504, 874, 837 |
| `arequest`, aiohttp | before | 3.14, 3.13, 3.25 | 3.04, 3.08, 3.30 | 386, 521, 548 |
| | after | 1.67, 1.32, 1.71 | 1.21, 0.76, 1.08 | 1,599, 1,505, 1,069 |
| TypeScript, `fetch` | before | 1.40, 1.56, 1.44 | 2.40, 2.37, 2.10 | 989, 1,293, 1,046 |
| | after | 0.93, 1.01, 1.05 | 1.86, 1.70, 1.54 | 1,891, 1,664, 1,635 |
| the same with two proxies | before | 1.57, 1.43, 1.43 | 2.52, 2.39, 2.06 | 811, 861, 945 |
| | after | 0.92, 1.27, 1.09 | 1.65, 2.07, 1.80 | 1,237, 1,554, 1,812 |
| Python's `commit`, in ms | before | 1.01, 0.73, 1.14 | 0.38, 0.31, 0.44 | 1,687, 1,308, 1,486 |
| | after | 1.21, 0.90, 1.22 | 0.77, 0.54, 0.60 | 894, 1,144, 1,188 |

Multiples under one show the noise. An earlier run gave 1.15, 1.44 and 1.20 for `request`, 1.54 and 1.82 for `arequest`, and 0.92 and 1.02 for TypeScript. Its rates were spoiled by the test API's short listen queue, and it ran out of time in its third turn.

**TypeScript meets the goal with one proxy, and in two turns of three with two. Python meets it only in part.**

- `request` with one proxy is within a fifth of plain urllib3 in every turn, but of `http.client` in only four turns of six.
- With several proxies, the call runs in another thread, so that its caller can ping a silent proxy. A new thread for each call cost 1.3 to 1.6 ms of CPU on the busy cores, and reusing threads brought that to 0.5.
  Running it in the caller's thread needs a watcher that can shut its socket, which was not built.
- `arequest` pays for two switches between threads.
- **A blocking call to a node got dearer,** by about 0.25 ms of CPU, since urllib3 does more for each request than the pool that it replaced. One process commits about a quarter less. That is the price of having one transport.
