# A holder with a key in its name cannot get its permit again after the upgrade

Status: fixed.

**Found by** a tester of permits. Release 0.6.0 admitted a call whose holder's name had an API key in it. After the upgrade, the same `Admit` got `IN_PROGRESS`, although the same holder should get its permit again. A holder that had lost the first answer could therefore not settle the permit.

**Cause.** `prepareAdmit` puts a digest in place of the secret, and the stored holder still has the secret, so the two differ.

It is new with commit 4073d910, since 0.6.0 compared the names as given.

**Fix.** From cluster version 7, a partition compares two names with digests in place of their secrets. Before that version a name is stored as given, since a node of 0.6.0 may get the repeat.
A first attempt went by the version of the last applied entry, and failed: a leader refuses a repeat without any entry, so an idle partition never saw the new version.

**Cost.** A secret in a holder's name is hidden only from cluster version 7.

**Test.** [The case](../../../test/cases/authority/upgraded-holder-loses-its-permit.py).
