# Building the mutants took CI past its time

Status: fixed.

**Found by** CI, which took 64 minutes on a machine that had a fraction of its cores. The mutants took 36 of them, beside the stages that run real clusters.

**Cause.** Each of 238 mutants was a build of its own, of the changed package and all that imports it. That lane runs at idle priority, which was thought to make it free. It is not free in a virtual machine whose host is short of processors, since the host knows nothing of the priority.

**Fix.** All mutants that change only functions' bodies are compiled into one program. Each changed function begins by asking which mutant is chosen, and then runs that mutant's body. Two mutants still have builds of their own, so the stage no longer needs a build cache to throw away. The same tests must catch the same mutants.
A mistake in this cannot hide a weak checker: a mutant that was not switched on would survive, and a program that broke a promise with none chosen would fail first.

**Test.** `TestOnlyMutantsOfBodiesShareAProgram`, and `make mutants`.
