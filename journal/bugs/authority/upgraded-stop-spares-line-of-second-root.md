# After an upgrade, a stop spares a grandchild from the carrier's second root

Status: fixed.

**Found by** a tester of the fixes to stops and copies. Under 0.6.0 a planner moved twice, the second time with a grandchild that was born in between. After the upgrade its stop was acknowledged, and the grandchild committed. The stop's report did warn.

**Cause.** Only the birth root's manifest was traced. The second root knew the missing link, and was not asked.

**Fix.** The stopping root [looks up each missing parent](upgraded-stop-spares-moved-grandchild.md) where it was born. That entry has the cost.

**Test.** test/cases/authority/upgraded-stop-spares-line-of-second-root.py.
