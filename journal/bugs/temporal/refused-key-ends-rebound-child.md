# A worker whose key was refused let a revoked workflow end its rebound child

Status: fixed.

Found by a tester of the connectors. The auditor's key and the root were revoked together, and the child was terminated.

**Cause.** A worker that could not read the root took the workflow for live.

**Fix.** It now asks with a spawn of a new name, which needs no key. Any failure that is no answer counts as a silent cluster. A constant name would not do, since a repeated spawn can succeed after a revoke.

**Cost.** Without a valid key, each question of a live workflow takes a place in its manifest.

**Test.** test/cases/connectors/refused-key-ends-rebound-child.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it.
