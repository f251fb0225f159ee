# Nodes that were started before `bootstrap` got advice that went in a circle

Status: fixed.

**Found by** a tester of the operator's tools. A new service's nodes were all started first. `/readyz` said to bootstrap them, `bootstrap` said to just start them, and the service never started.
Restarting `dev` after `service add` did the same.

**Cause.** `serve` creates an empty store, and `bootstrap` took any store for a bootstrapped one.

**Fix.** `bootstrap` refuses all that it refused before. If every store of the node is empty, it now names both possible causes, and the step for each:
start the node if the group has ever served, and otherwise move the data directories aside and bootstrap. A node with any state, or a damaged or unreadable store, is never told to move its directory.
So a node that has other groups' data beside the empty one still gets "just start the node". `service add` makes no such node.

`dev` starts nothing if no node of a service has a data directory, and prints the `bootstrap` commands.
A first version looked for the directories where the plan puts them, and a tester showed that it refused a cluster whose `dataDir` had been edited. It now reads each node.json.

We did not let `bootstrap` take an empty store. A replica that has lost its disk looks the same, and bootstrapping most of such a group would erase its history. `dev` does not bootstrap by itself for the same reason.

**Cost.** None. We followed the advice on real nodes, both moving the directories and emptying them, and the service then acknowledged a revoke.

**Test.** `TestBootstrapNamesTheNextStepForANodeThatHasRun` and `TestDevNamesTheStepThatANewServiceLacks`.
