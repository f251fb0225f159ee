# A change went through unchecked when its caller hung up

Status: fixed.

Found by CI: `TestAWrongAddressCannotStopAService` and `TestANodeIsNotRemovedDuringItsProxysCalls` failed now and then on crowded machines.
`set-address` stopped a working partition, or cut a node off from its calls.

**Cause.** A client leaves a node that is silent for 200 ms, and cancels its attempt there. An operator's Ctrl-C does the same. The node's questions to its peers then ended at once, so all seemed silent.
The checks of `set-address`, `node remove` and `node replace --dead` pass for a silent node, and those of `service set` see only the proxies that have answered.
`control.Ask` then sent the change before it looked at its context.

**Wrong guesses.** Two came first, both from reading: [an election](../operating/set-address-during-an-election.md) and [a busy node](../operating/busy-node-taken-for-stopped.md). The test went on failing.
Twelve clusters on two cores made it fail 5 times in 60. A print in the check then showed that no member at all had answered, and one log had less time between two changes than a survey takes.

**Fix.** `control.Ask` sends nothing once its context has ended. It costs nothing.

**Test.** `TestAChangeIsNotProposedAfterItsCallerHasHungUp`.

The same habit of the client gave `TestAChangeOfTheHeaderListsChangesNoKeysMeaning` a true `OUTCOME_UNKNOWN` where it expects `INVALID`. That test now keeps to one node.
