# One queue and one deadline

## The problem

At 0c5f1f9 five mechanisms could each hold back or refuse a call, and each judged the load by a sign of its own.
An overload's refusals still took over a second, and a revoke's acknowledgement 760 ms.

| mechanism | its sign | what became of it |
|---|---|---|
| The client refused calls unsent | refusals, and answers that came late | removed. Only the server knows whether it has room |
| A brake on a stream that one root floods | the cost of recent refusals | removed. It did nothing on a stream that roots share |
| A budget for a stream's waiting in the front | time spent waiting for a worker | removed |
| The mailbox shed old requests | their age | removed. That wait now counts towards the queue's deadline |
| [The scheduler](scheduler.md) | time in the queue, and its cost | kept, and made the only judge |

## What there is now

A partition's queue has one deadline, of 250 ms. Once its common part runs 100 ms late, it takes only what it can serve in a quarter of that deadline,
and refuses the rest at once. The refusal says whether the root or the partition is full. The front repeats that word for 25 or 10 ms,
before it checks any token. The client only paces its retries: one for every ten calls served, and one every 2 ms.

The files that held these mechanisms lost 443 lines and gained 288.

## Options

| option | result |
|---|---|
| Only the queue refuses | An excess effect cost nearly as much as a served one, since its token was checked and it crossed to the goroutine. In a local overload on 18 cores, refusals took 830 ms at the median, and 2,700 at p99 |
| **The front repeats the queue's refusal** | 24.5 ms and 426 ms in the same overload. The confirmed rate stayed at 61 to 64% of the best, since generator and nodes filled the cores between them |
| Every root has a queue, as before | A map entry and a slice for nearly every effect: 0.75 µs of the 3.9 on the goroutine |
| **Only a root's excess has a queue** | Chosen. The price is that a flooder gets 48 KiB of cost ahead of the others |
| No forecast of the next arrival, to make the scheduler smaller | On a cut with only external services at 60,000 effects a second, alternately: 159, 157 and 155 µs an effect without, and 146, 146 and 150 with. Kept |

## Two causes that were not in the queue

- **The port slowed a whole connection once 16 MiB of its calls were under way.** That rule was meant for unfinished messages. A fleet's connection reaches it whenever a group stalls
  or an upstream is slow, and then fell behind for good, while the machine was half idle.
  Now only unfinished messages count.
- **A full filter of keys was dropped while it was rebuilt.** Every key of that root then needed a search. That is the likely cause of a live p99 of 471 ms, in a draw with no busy goroutine. The full filter now stays until the new one is ready.

## What is left

On 32 quiet cores, [two of the four floods and both overloads missed their goals](../bench/results/version-3.csv). `flood-five` and the overload of two services ran before the front's pause.
In the draws that fail, most refusals come from the client's own bound on memory. So a backlog still stands in front of the queue when the machine is full.

## Wrong guesses

- **That one judge meant one place to refuse.** The first version refused only in the queue, and the excess then stood in the sockets, where no deadline reaches. The front needs the answer too.
- **That the forecast was dead weight.** It saves 6% of the CPU.
