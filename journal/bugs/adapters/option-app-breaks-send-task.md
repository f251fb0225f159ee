# Celery's `send_task` raised TypeError for the option `app`

Status: fixed.

A reader of the Celery adapter suspected it, as a regression from 0.6.0. It took only importing the adapter.

**Cause.** The adapter's wrapper of `send_task` called its first parameter `app`, where Celery has `self`.

**Fix.** That parameter is positional only.

**Cost.** None.

**Test.** `test/cases/adapters/option-app-breaks-send-task.py`.
