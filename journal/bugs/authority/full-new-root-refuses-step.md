# A rebound carrier's step was refused as soon as its new root was full

Status: open.

**Found by** a check of clients' records. The spawn got `TOO_LARGE`, although a full manifest is to take such steps up to twice its limit.

**Cause.** The extra room applied to adoptions, and a step is born under its parent's newest root.

**Attempt.** A spawn of only steps got that room under a root that its parent was rebound to. A rebind still has the plain limit, so [a workflow could outgrow every root](workflow-outgrows-every-rebind.md). That is worse than an early refusal, which a rebind cures, so it was undone.

**Tests.** test/cases/authority/full-new-root-refuses-step.py.
