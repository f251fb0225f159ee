# One parent's stopped duplicates use up all of a unique job's heirs

Status: fixed.

**Found by** a tester of the connectors, with River. One agent inserted a unique job. A second inserted a duplicate 200 times, and the carrier of each was stopped. A third agent's insert succeeded. Once the first agent had been stopped, the job was cancelled, although the third agent was live. The River guide says that the row keeps the duplicates of the first 200 parents, and that a parent's duplicates count as one. Only three parents had inserted.

**Cause.** Since ae0e5ccb, `addHeir` appends a parent's new carrier whenever its last one has ended. The ended ones stay in the list, and count against `maxHeirs`.

Before that commit the second agent took one place, and the job passed to the third. Release 0.6.0 keeps no heirs, and loses the job at the first stop.

**Fix.** Each of the first 200 parents may leave one heir, however many the row has. A parent's further heirs need a row with fewer than 200, which is [the bound that was known](late-duplicate-leaves-no-heir.md).
To overwrite the ended heir would be unsafe, since a worker may have passed over its place already.

**Cost.** A row can have 399 heirs.

**Test.** [The case](../../../test/cases/connectors/one-parent-fills-jobs-heirs.py). `TestOneParentsHeirsLeaveRoomForOtherParents` is the quick test.
