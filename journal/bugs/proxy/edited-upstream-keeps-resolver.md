# An upstream that was edited in node.json inherited another's word

Status: fixed.

**Found by** a tester of the proxy, who moved an API by editing `upstream` in node.json. The old upstream's resolver was asked about the new one's attempt,
had never seen it, and said `failed`. The revoke was acknowledged, and the order landed afterwards.

**Cause.** Nothing recorded which upstream a resolver or a job's statuses were given for. Only a file in each data directory noticed an edit, only
declarations counted, and the file was overwritten whenever there were none. A node with an empty disk had no such file, and noticed nothing.

**Fix.** From cluster version 5, the control state has the digest of the upstream that each proxy began with. Its nodes report it, and the first report stands.
Before that version the file stands in, and is never overwritten. All that is said without `--upstream` is about that first upstream. At a node that has another:

- Permits get a place of their own, as after `service set --upstream`, so no declaration applies to them.
- No resolver is used, neither from the settings nor from node.json.
- An answer that looks like a job stays open, and no status ends it.
- `service declare`, `--resolver` and the `--job` flags are refused until `--upstream` says which one is meant.

`declared.InForce` is the one function that combines node.json with the settings, for the proxy and for a restore.

`service set --upstream` had neighbours of the same mistake. A new upstream inherited the jobs' final statuses, and now keeps only what recognises a job:
dropping that too would call a queued job `committed` if the same API has only moved. It inherited the credential, which is now refused for another host unless the
file is named again. At cluster version 3 it inherited everything, and is now refused.

**Cost.** An edit in node.json always needs `service set --upstream` as well, and all nodes must have the same URL. A move needs the `--job` flags again.

**Tests.** In guard/httpguard: `TestAnEditedUpstreamInheritsNoResolver`, `TestANodeNeedsNoFileOfItsOwnToNoticeAnEditedUpstream` and
`TestACredentialGoesToAnotherHostOnlyIfItIsNamedAgain`. In internal/core/control: `TestEachUpstreamKeepsItsOwnCredentialAndJobs`.
