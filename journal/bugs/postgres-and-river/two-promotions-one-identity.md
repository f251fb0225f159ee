# Two promotions gave one identity

Status: fixed.

A tester of the clients promoted one standby, and then another that had not followed it. An attempt that the first had voided committed on the second, after the acknowledgement.

**Cause.** A server's identity had the number of its timeline. Each promotion picks the highest number that it knows, plus one, so both picked 2.

**Fix.** After a promotion the identity has a random part. The first process to see a timeline writes it as a void row of `rootfence.attempts_v1`, and an attempt commits or is voided only where that row is.
A server that has the row has followed its writer, so it has a later timeline. The first timeline needs none, so most databases keep their scopes.
Permits of release 0.4.0 have no random part, and are decided as before. Its resolvers cannot void the new form, and leave it to an upgraded one.

| other place for the identity | against |
|---|---|
| a table of its own | Every user would have to migrate and grant again |
| the position at which the timeline began | Two standbys that had caught up have the same |
| reading the row inside the effect | Serializable effects would conflict over the table. The check goes before `BEGIN`, in the same message |

**Cost.** On a promoted server, one read for each effect, and no further round trip.

**Tests.** `TestTwoPromotionsToOneTimelineAreTwoServers` and `TestSerializableEffectsDoNotConflictOverAPromotedServersIdentity`, in test/integration/postgres.

A copy that is started without promotion has [its own entry](running-copy-is-taken-for-the-original.md).
