# After a rebind back to the birth root, children were still born under the other root

Status: fixed in part.

**Found by** a tester who followed leads from a reading of the code. A carrier went from `home` to `away` and back. Its next child ended with `away`.

**Cause.** The birth root was always a spawn's last choice.

**Fix.** From version 7, the first rebind to the birth root marks the holders of that moment as older. A late retry of any rebind changes nothing.

**Rejected.** A refusal would break a program that moves a mixed set of carriers to one root.

**Open.** A second rebind to the same root cannot be told from a retry without a request id, so it still changes nothing. After `away`, `home` and `away`, children are now born under `home`.
By our reading, the children of a step of such a carrier are still born under `away`.

**Tests.** [The case](../../../test/cases/leads/rebind-back-changes-nothing.py) and `TestARebindToTheBirthRootBringsNewChildrenBackForGood`. [Another case](../../../test/cases/leads/second-rebind-to-a-root-changes-nothing.py) shows what is open.
