# Prune could delete a row whose permit was open

Status: fixed.

A tester of the clients saw it in the code. `Prune` deletes a committed row if the sink does not list its permit. A node that is cut off just after `service grow` lists only the partitions that it knows, and does not say so.
A resolver would then have voided an attempt that had committed. We did not reproduce that race. The test gives `Prune` a row of a partition that the nodes do not know, and it was deleted.

**Fix.** A list of permits says how many partitions it is about, and `Prune` keeps the rows of later ones. A node of release 0.4.0 does not say, and is believed as before.

**Cost.** One more field in the answer.

**Test.** `TestPruningKeepsEveryRowThatCanStillDecide`, in test/integration/postgres.
