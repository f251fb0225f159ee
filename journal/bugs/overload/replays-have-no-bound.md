# One batch of replays could ask for a reply of 264 MiB

Status: fixed.

**Found by** a tester of disks and memory: 4,000 replays with large results took a node to 775 MiB.

**Cause.** A request was bounded by its own bytes, and a replay is small whatever its result.

**Fix.** Once a request's replays of over 1 KiB have taken 32 MiB, the others of that size get `OVERLOADED`. That is true of a replay, which does nothing, and a retry gets the first answer.
A new effect's result is never withheld, since that effect has happened. Nothing bounds the sum over many requests but the node's refusal of work near its memory limit.

**Cost.** A batch of over 512 of the largest results needs retries.

**Test.** `TestOneRequestsReplaysAreBoundedInBytes`. The node's memory was not measured again.
