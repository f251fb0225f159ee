# The list of incidents counts a finished root once for each stopped carrier

Status: fixed in part.

**Found by** a tester of incidents. Three carriers of one finished root were stopped for one reason. `ListIncidents` said that the incident has 3 roots, while `GetIncident` and the bundle had 1. A reader may take the bundle for incomplete.

**Cause.** Each stop writes a `late-stop` event, and the list counts events. Only `GetIncident` counts distinct epochs.

It is new with commit 2ebe5f78, since 0.6.0 had no such events.

**Fix.** The index of cuts marks a run that has a late stop, and the list counts such an incident's roots as `GetIncident` does. Logging only the first late stop would have left the root out of a later period's bundle.

**Cost.** The list reads those incidents' events. If the archive does not give them within three seconds, it shows the number of cuts, since incidents must be listed while the store is down.

**Test.** [The case](../../../test/cases/authority/incident-list-counts-late-stops.py).
