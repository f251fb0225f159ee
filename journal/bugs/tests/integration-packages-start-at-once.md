# Nineteen packages started at once, and a lone call got `OVERLOADED`

Status: fixed in part.

**Found by** CI. `TestStripesClient` expected `REVOKED` for a read, and got `OVERLOADED` from a sink that had no other work. It happened in the first seconds of the integration tests, with 3% of the processors idle.

**Cause.** A sink refuses work that has waited for 250 ms, as the manual says, and Stripe's client does not repeat that answer. All the integration packages built their programs and started their clusters in the same moment.

**Fix.** Eight packages run at once, as in the other stages, and the longest start first. No test has changed.
The stages that only build or repeat tests also keep their files in memory, since a large write stalls every node's syncs. Each test still runs once on the disk.

**Tried and undone.** A higher `clear_shadow_mmap_threshold` saved the race detector a tenth of its time in one test, but made it touch 32 GiB in the test of huge pages.

**What is left.** A test whose client does not repeat such answers still fails if its machine stalls for that long. Hundreds of tests are like that, and only [a few can tell a stall from a fault](second-tries-needed-no-stall.md).

**Test.** `.ci/run`, which now prints each stage's processor time.
