# A rebound carrier's step was refused as soon as its new root was full

Status: fixed.

**Found by** a check of clients' records. The spawn got `TOO_LARGE`, although a full manifest is to take such steps up to twice its limit.

**Cause.** The extra room applied to adoptions, and a step is born under its parent's newest root.

**Fix.** From version 7, a spawn of only steps gets that room under a root that its parent was rebound to. A rebind takes along at most as many steps as fit in an empty root. The rest follow, with the extra room, so an empty root takes any workflow.

**First attempt.** It gave that room to spawns alone. A rebind still had the plain limit, so [a workflow could outgrow every root](workflow-outgrows-every-rebind.md). That is worse than an early refusal, which a rebind cures, so it was undone.

**Tests.** test/cases/authority/full-new-root-refuses-step.py, and test/cases/authority/workflow-outgrows-every-rebind.py.
