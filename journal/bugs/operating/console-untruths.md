# The console stopped the wrong agents, or said what was not so

Status: fixed in part.

**Found by** a tester of the console, in Chromium. The tests are in test/integration/console/truth.test.js, but for those that are named.

| what happened | cause | fix |
|---|---|---|
| A double click on Resume ended another key's suspension | that button took Resume's place, and asked nothing | it asks, in another place |
| A limited key that may read all revoked nothing by label | [the preview's list](../authority/limited-revoker-with-auditor.md) | it lists what the key may revoke |
| A carrier had "stopped" with a permit abandoned under its next root | a forced root lets go of it, and so was no holder | [the report says so](../authority/leaked-token-exit-0.md) |
| Another cluster's token opened a root with the same id | its cluster was not read | it is compared with the map's |
| A secret in Issuer or Labels got into the address | only the id's field was checked | they refuse one |
| Auditors saw a token in a reason | it was stored whole | the API, a provider's reason and the command's saved set keep only its prefix (`TestLeakedTokens/aTokenInAReason`) |
| A finished revoke's page froze when its node restarted | a failed report passed for an empty one, which ended the refreshes | the page warns, and asks again |
| Downloads had old evidence | they used what the page had | they fetch it, and those pages keep refreshing |
| Lists showed old states, and a silent node showed none for 20 s | they were read once, and only an error gave a warning | they refresh, and warn after 3 s |
| An old page lifted a newer block | it did not look | it looks first, and names a broader block too. The lift [names its block](console-ends-newer-block-or-suspension.md) |
| A rebound carrier that was also indeterminate was not listed as going on | the list went by its bucket | it goes by its holder |
| A limited key got broken pages | `FORBIDDEN` ended the page, or was called safe to retry | another issuer's activity is left out, and a refusal is called one |
| "Show more" and Suspend went dead | a refresh drew one table into another's element; Suspend waited for a change that never showed | such elements are never reused; the controls come back after a refresh |
| A carrier of two revoked roots counted twice | the epochs' counts were added | those that both name count once (`TestLeakedTokens/aCarrierThatTwoRevokedRootsHeld`) |

**Cost.** Open lists and incidents go on asking. Reasons that were stored before keep any secret that they have.

**What is left.** An epoch names only ten survivors of each kind, so
the page gives their number as "at most" where two of the epochs may share one (lists.test.js). A shared carrier's row shows only its calls under that epoch. A limited key is still offered blocks, and then refused.
