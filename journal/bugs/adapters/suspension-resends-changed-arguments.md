# A suspension made a Celery task lose what it had taken from its arguments

Status: fixed.

Found by a tester of the adapters. A task for three items succeeded with only the last.

**Cause.** The task was sent again with the very objects that it had changed.

**Fix.** The worker copies the arguments, headers and canvas before the task runs, and sends the copy. Celery's own `retry` is left as it is.

**Cost.** Each task's arguments are copied once.

**Test.** `test/cases/adapters/suspension-resends-changed-arguments.py`.
