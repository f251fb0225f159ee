# Slips at the command line exited 0

Status: fixed.

**Found by** a tester of the operator's tools, who found the first four. The last two came from looking for the same mistakes.

| slip | cause | fix |
|---|---|---|
| `verify --ledger ""` checked no ledger | Empty meant not given | It is refused, and so is a second `--ledger` |
| `node move` with its nodes swapped said "has moved" | Any move to a member passed for a repeat | `--from` must be a former member |
| `node add` again kept a mistyped zone or port | A repeat compared only host and services | It compares the zone and port that are given |
| `archive chek` printed help | It lacked the other parents' check | It has it |
| An empty `--out` saved nothing, `--cluster` and `--key` took the defaults, and so on | Empty meant not given | The flags in `neverEmpty` are refused when empty |
| `node replace` with its nodes swapped removed the new node for good | A node without replicas passed for a repeat | It is refused if that node never held one, and the other does |

The two refusals in the control group replace answers that changed nothing, so replay is the same.

**Cost.** A script that passes an empty flag to mean the default must leave it out.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/anUnsetVariable`, `TestSwappedNodesAreNoRepeat`, `TestANodeIsAddedAgainOnlyAtItsOwnSite` and `TestAMistypedSubcommandFails`.
