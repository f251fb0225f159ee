# A rebound workflow grew so large that no root could take it

Status: fixed.

**Found by** a tester of the fixes to stops and copies. A workflow spawned steps until `TOO_LARGE`, and its rebind to an empty root was refused too.

**Cause.** Its steps got twice the manifest's limit, and its rebind only the plain one.

**Fix.** [The extra room](full-new-root-refuses-step.md) was undone, until a rebind's steps had it too.

**Tests.** test/cases/authority/workflow-outgrows-every-rebind.py.
