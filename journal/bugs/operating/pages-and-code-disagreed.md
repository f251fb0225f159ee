# Pages that disagreed with each other, or with the code

Status: fixed.

A list of every promise in the manual showed thirteen places where one page said more than another, or than the code does.

## Cause

The manual was shortened for 0.4.0. Several sentences lost the clause that had made them true, and some true caveats went altogether.
Other sentences were written for one adapter or command, and read as if they held for all. No test reads prose.

## What each page says now

No product code changed, and nothing in docs/promises.md.

| the page said | what happens | why the page changed, and not the code |
|---|---|---|
| No listed fault breaks a promise | The loss of every copy of a group is listed, and a restore may lack the last effects | The promises have always excluded it. See [what a restore lacks](../archive/restore-drops-restrictions-and-events.md) |
| Revokes are acknowledged without a killed node | A killed proxy leaves its calls' permits open | Those calls may still land, so an acknowledgement would be false |
| Only work that is handed to another root runs on | So do requests in observe mode, exempt jobs and activities, and a shared MCP process | Each is a choice of the service's owner. docs/integrating.md now lists them together |
| A replay gets the first answer, and an archived root gives the same answers | It gets the first receipt. The upstream's answer is missing if it had over 66 KiB, was withheld, or its root has left | The archive holds no upstream's answers by design, and the log holds no large ones |
| The agent always gets the upstream's own answer | Secrets are masked, and an answer may be withheld or too large | The agent must not learn the credential |
| Exit status 3 is for an indeterminate answer | `revoke` exits 0 for an indeterminate carrier or an observed service, and `verify` exits 3 | They answer different questions: whether the roots have stopped, and whether all is known |
| Past a limit the answer is `TOO_LARGE` | A guard answers `ANSWER_UNAVAILABLE` for a large result, and leaves out a large reference | `TOO_LARGE` says that nothing happened, and the guard has acted by then |
| `KEY_REUSED` is 409, and `TOO_LARGE` is 400 | The proxy answers 422 and 413 | The first are Connect's statuses for gRPC's codes. At the proxy 409 means `IN_PROGRESS`, which a client retries |
| An audit event is never deleted, and a refused call is not recorded | A restore lacks the events about keys, nodes and services. A signal that a provider signed is recorded even if it is refused | The control group's log is not archived. A missed signal needs a person |
| The gateway's credential file is as the proxy's | It takes only headers, and is read once | The gateway has no OAuth client, and does not watch its file |
| A rebind must come before the revoke | It works until the carrier's last root lets it go | That was advice, and read as the rule. The pages now give both |
| A root's own token can only spawn | It can also finish its root | The sentence was older than `Finish` |
| Upgrades are rolling after version 2 | A cluster of version 2 must stop all its nodes | That line of the changelog is about an earlier release. docs/upgrading.md is right |

The caveats that had gone are back where their behaviour stands. Among them: a suspension can end as `FORCED`, a final certificate can be unavailable after the acknowledgement,
a stopping proxy cuts calls off after 65 s, a key does not follow a redirect to another node, and a restore ends observe mode.

## What the product could still do

It could keep the stronger sentence in four places: archive the control group's audit events, keep upstreams' answers for replays of archived roots and beyond 66 KiB,
have the gateway reload its credential, and give `revoke` a status of its own for an indeterminate carrier or an observed service. The last would break scripts.

## Tests

None holds these sentences. `test/layout` checks the pages' links, and the guides' commands did not change.
