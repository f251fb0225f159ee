# After an edit of the header lists, another request got the first one's receipt

Status: fixed.

Found by a tester of the proxy's fixes. node.json had a header as allowed, then varying, then allowed again. A key was used without the header and then with it, and the second request was replayed. No release had this bug.

**Cause.** An answer records how many changes of [the lists](header-setting-breaks-replay.md) came before it, which names the lists that it was judged by. The cluster notes no lists twice, so today's answers named the undone edit.
A test then failed on a busy machine for a second reason: between a node's start with an edit and the cluster's noting it, answers named the lists from before the edit.

**Fix.** An edit that is not noted yet counts as a change. A node whose lists were noted earlier records the number of those.

The first fix only skipped the lists that had today's number. The next tester broke it with any later `service set` (edit-undone-then-set-replays-another-request),
and found that a node which a rolling edit had not reached lost its replays for the same reason (retry-refused-after-rolling-edit). The fix is that tester's.

**Cost.** After an edit is undone, the retry of a request from the time between may get `KEY_REUSED`. **Test.** `TestAfterAnEditIsUndoneAnotherRequestGetsNoReceipt`.
