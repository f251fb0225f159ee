# After an accepted loss, an incident with a lost root could not be shown or searched

Status: fixed.

**Found by** a tester of the archive's fixes. `incident show`, and a search for the root, stayed `UNAVAILABLE`. The search thus also hid that root's later incidents.

**Cause.** Both read each archived epoch's whole state, and passed on the error of a read that had been given up.

**Fix.** `incident show` leaves such a state brief, as it does in a large incident. The search finds that epoch's cut in the audit log. It does so after any failed read, so it need not tell a lost archive from a slow one.

**Cost.** Each first waits 5 s for the archive. While the store is down, `incident show` has brief states where it had failed.

**Test.** `TestIncidentsOutlastALossThatWasAccepted`.
