# A Python or TypeScript guard failed at a dead node, and tried no other

Status: fixed.

**Found by** a tester of the clients. With one of three sinks down, a third of new clients got `UNAVAILABLE` from `run` at once.

**Cause.** The guards repeated an `Admit` only after a lost answer, and a refused connection is none.

**Fix.** They also repeat it after `UNAVAILABLE`, for 10 s, and each attempt goes to the healthiest node.

**Cost.** Where no node can be reached, `run` fails after 10 s, and not at once.

**Tests.** "A guard goes on from a dead node" in both clients' tests.
