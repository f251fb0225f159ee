# A provider's event acted again after the upgrade from version 3

Status: fixed.

**Found by** a tester of the authority. Its repeat revoked the roots that the person had got since.

**Cause.** Version 3 remembered an event by its issuer and id. Version 4 looked only for a digest that has the subject too.

**Fix.** A shard looks for both.

**Cost.** For about two days after that upgrade, an id that version 3 saw is a repeat also with another subject, as it was under version 3.

**Test.** `TestASignalThatVersion3HasDoneStaysDone`.

That digest has the labels' names, so an event also acted again after `provider set` had changed them. This was first kept, as a way to repair wrong labels, but it revoked later roots.
Since version 5 an event is also remembered by its subjects as the provider wrote them (`TestARepeatChangesNothingAfterNewLabels`). One that was done before that is known only under its labels.
At first that digest lacked the provider's name, so a second provider of the same issuer, with other labels, took the event for a repeat. A tester found that (`TestEachProviderOfAnIssuerActsOnAnEvent`).

**The first fix broke rolling upgrades,** as its tester found. It always sent the new field, which a leader of version 4 refuses, so an upgraded node answered signals with 503.
The field now waits for version 5 (`TestALeaderOfVersion4IsNotAskedAboutAToken`).
