# One root's scoped spawns stalled every other root's

Status: fixed.

Found by a tester of the authority. Spawning 1,000 children with 50 patterns each took 0.6 s of CPU, in a pool that all roots share, and others waited 4 s.

**Cause.** Each pattern of each child was matched against each of the parent's, with no bound.

**Fix.** Equal lists in one call are checked once, and a call that needs over 300,000 comparisons is `TOO_LARGE`. By the measured rate that is about 70 ms. The fair queue still charges a spawn only for its children.

**Cost.** That limit. **Test.** `TestTheWorkOfASpawnsScopesIsBounded`.
