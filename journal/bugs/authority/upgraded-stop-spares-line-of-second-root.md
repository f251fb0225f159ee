# After an upgrade, a stop spares a grandchild from the carrier's second root

Status: open.

**Found by** a tester of the fixes to stops and copies. Under 0.6.0 a planner moved twice, the second time with a grandchild that was born in between. After the upgrade its stop was acknowledged, and the grandchild committed. The stop's report did warn.

**Cause.** `familyForHolders` traces only the birth root's manifest. The second root knows the missing link, and is not asked.

**Attempt.** Sending the birth root's family with the stop does not reach this. Gathering the family from every root was not tried.

**Tests.** test/cases/authority/upgraded-stop-spares-line-of-second-root.py.
