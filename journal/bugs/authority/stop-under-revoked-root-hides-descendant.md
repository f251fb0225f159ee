# A stop's report hid a descendant if one of the carrier's roots was revoked

Status: fixed.

**Found by** a tester of the fixes to stops. A planner's child had spawned under another root, and the planner's first root was revoked. The planner's stop neither named the grandchild, which went on acting, nor said that it could not tell.

**Cause.** Under a revoked root, the answer to a stop is that root's revoke. The report looked for children born elsewhere only among the members of real stops.

**Fix.** `GetStopReport` takes the named carrier, and then looks at the shared carriers of those revokes too. Guessing the carrier from the other stops would fail if all its roots were revoked.
A list that is read from the archive does not say where its carriers have spawned. That passed for nowhere, and now counts as unknown.

**Cost.** A revoke does not say who descends from whom, so an unrelated shared carrier can cause the warning.

**Tests.** test/cases/authority/stop-under-revoked-root-hides-descendant.py.
