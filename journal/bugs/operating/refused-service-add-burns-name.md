# A refused `service add` used up the service's name

Status: fixed in part.

Found by a tester of the operator's tools. The port was taken on the second machine only. The first node stayed in the map, `status` was unhealthy,
and the service could never be added, since its nodes' names follow from its own, and names are never used again.

**Cause.** The command adds one node after another, each in a change of its own.

**Fix.** It first adds them all to a copy of the plan's map, by the control group's own rule. **Cost.** None. **Test.** `TestAServiceThatIsRefusedForAPortLeavesNoNode`.

The first version trusted the plan alone, and its tester had the ports of a removed node refused (service-add-trusts-stale-plan).

**What is left.** A command that is interrupted must be run again unchanged. A port that was taken through the API, which the plan has not heard of, still uses up the name.
One change for the nodes and the service would close both, and needs a cluster version.
