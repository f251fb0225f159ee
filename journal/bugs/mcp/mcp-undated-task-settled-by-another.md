# Another task with the same id could settle a permit

Status: fixed.

Found by reading the manual's history, where an assumption had been widened to cover it. A server at a URL with no sessions can restart unseen, and give an id out again. With no `createdAt`, the resolver took the new task's end for the old one's.

**Fix.** The resolver decides no task that neither a process, a session nor a date tells from another. The assumption is the narrow one again.

**Cost.** Such tasks need a declaration or a person. The protocol requires `createdAt`.

**Test.** `TestTasks` ("a URL has one with no date"). Three other tests' tasks had no date by accident, and now have one.
