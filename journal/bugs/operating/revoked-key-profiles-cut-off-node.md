# A revoked key got profiles from a node that was cut off

Status: fixed.

Found by a tester of the operator's tools. Profiles went by the last keys known, on purpose, and the manual said the opposite.

**Fix.** They need the node's lease. Health still goes by the last keys known: `status` must name what is wrong while the control group is down, and no node can then know about a key.

**Cost.** No profile of a node that is cut off. **Test.** `TestProfilesNeedTheOperatorsKey`.
