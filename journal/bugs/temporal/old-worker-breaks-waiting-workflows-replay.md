# A waiting workflow could not be replayed after an old worker's task

Status: fixed.

Found by a tester of the changes to the Temporal connectors, before their release. During a rollout under a suspension, a Go worker of 0.6.0 failed a new worker's watch and took the next task. New workers then failed the run as nondeterministic.

**Cause.** A watch had been made to end at a worker that does not know it, with no version marker. The old worker went on with a timer, and the new one with another watch.

**Fix.** The server retries such a watch again, as in 0.6.0.

**Cost.** [The bug that the change was for](temporal-child-waits-after-resume.md) came back. The change has since been made again, behind a marker.

**Test.** test/cases/connectors/old-worker-breaks-waiting-workflows-replay.py.
