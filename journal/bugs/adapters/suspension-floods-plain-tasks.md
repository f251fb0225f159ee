# A suspended Celery task sent its chain again every 2 s

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The chain's plain task ran at each beginning, and then failed.

**Cause.** The spawn for the fenced task met the suspension inside a signal, whose errors Celery swallows.

**Fix.** The sender waits there for the resume.

**Cost.** It holds its worker meanwhile.

**Test.** `test/cases/adapters/suspension-floods-plain-tasks.py`.
