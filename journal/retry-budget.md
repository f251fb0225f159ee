# A budget for retries in every client

## The problem

Python and TypeScript repeated a call that was `OVERLOADED` about ten times a second, moved to another node each time, and then asked for the map.
The Go client had a budget of 256 retries and 500 more each second, for each group. That suits one client. For 3,000 it is no bound.

## The decision

Each Go client, and each process in Python and TypeScript, has one budget: 32 retries, one more for ten answers, and two more each second.
It applies only to a spawn, commit or admit that was `OVERLOADED`. These choices come from reasoning and unit tests. They were not compared under load.

| option | why not |
|---|---|
| A budget for every failure | After an election or a dead edge, every open call must go again at once. Those retries have only their random wait |
| Give up when the budget is empty | The docs promise retries until the call's time ends, and a batch job relies on that |
| Always wait | A caller with callbacks goes on making calls, so 20 s of overload would leave 20 s of retries. Its calls give up after waiting a second |
| Only answers earn | A job whose 10,000 calls were all refused would end at two a second. So a retry that is served is also paid back |

By this arithmetic, 3,000 clients that offer 300,000 calls a second to a cluster that serves 150,000 add 21,000 refused retries a second, after their first 32 each.

Blocked callers still wait until their time ends. A TypeScript program that never bounds its open calls can therefore keep a cluster full for up to 30 s after a peak.

The Go client also waits 30 to 300 ms, at random, before it dials a failed server again. In the other two a new connection belongs to a retry, and shares its random wait.
