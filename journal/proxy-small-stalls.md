# Five small faults of the proxy

**An upstream that is one endpoint.** The proxy joined the base and the request's path, so `/graphql` became `/graphql/`. Now `/` stands for the URL as it was written.
A special path for the bare URL would have broken nobody, but would have left the default wrong. So the special path, `/.rootfence/slash`, went to the rarer form.
It must exist: an API that redirects `/v1` to `/v1/` would otherwise loop. Test: `TestTheRootPathIsTheUpstreamsURLAsItWasWritten`.
Agents that rely on the old meaning need no change if the upstream's URL in `node.json` gets a slash at its end, since that counts as the same upstream.
That was tried through an upgrade from 0.5.0: `/` reached `/v1/` before and after, and the declarations stayed in force.

**No temporary directory.** A failed `Statfs` counted as a full disk, so a large upload got `OVERLOADED` for good. The spool now tries to make a file when it refuses, at its start, and for `status`.
Falling back to the data directory was rejected, since agents' bodies would then fill the disk of the node's log. Test: `TestAMissingTemporaryDirectoryIsNoOverload`.

**`--job-never` and a long path.** A permit keeps 256 bytes of its call, so a later pattern could not be matched. The rest now goes into the private part of the void scope, in a value that version 5 drops.
Where it does not fit, and for older permits, a pattern that ends in `*` is matched against the start.
That was once thought unsafe, since the rest could have `..` in it. But the proxy sends no such path. Test: `TestTheOwnersWordEndsThePermitOfALongPath`.

**A 202 that is too long to keep.** Its permit had no answer, so a sibling's repeat waited for it. The plan was a new flag in the log. That was not needed: the proxy now keeps the status alone as the answer,
which version 5 reads as an answer that was not kept. A retry gets 424 at once, where it used to get 409 and then 424. Test: `TestA202ThatIsTooLongToKeepHoldsUpNoSibling`.

**`TestACarriersScope` once counted 9 for 8.** It was not reproduced: 400 uploads of 2 MiB all committed at the first try. Reading the test shows three ways to a ninth, none of them a fault of the proxy.
It repeated a request without a key after a lost answer, which is a second effect. Its API left large bodies unread, which can lose an answer. And it counted `failed` rows, which an allowed call leaves when its permit is given back unsent.
The allowed calls now have keys, the API reads each body, and only the `failed` rows of those keys are left out. The API must still get exactly 8 requests, and a forbidden call must leave no row, with a key or without.
A second reading found that no allowed call was left without a key, so those are now sent under a second root, and counted at the API.
