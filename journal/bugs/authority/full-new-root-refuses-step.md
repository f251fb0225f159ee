# A rebound carrier's step was refused as soon as its new root was full

Status: fixed.

**Found by** a check of clients' records. The spawn got `TOO_LARGE`, although a full manifest is to take such steps up to twice its limit.

**Cause.** The extra room applied to adoptions, and a step is born under its parent's newest root.

**Fix.** From cluster version 7, a spawn of only steps gets that room under a root that its parent was rebound to.

**Cost.** None.

**Tests.** test/cases/authority/full-new-root-refuses-step.py.
