"""The adapter for Celery. A task's carrier is spawned when it is sent, so a certificate lists queued tasks too."""

import base64
import hmac
from collections.abc import Mapping, Sequence
from typing import Any

from celery import Task, signals
from celery.exceptions import Retry
from cryptography.fernet import Fernet, InvalidToken, MultiFernet

from ._errors import Error
from ._runs import Runs
from ._work import Whole, Work, ambient, current, digest

__all__ = ["fenced_task"]

_HEADER = "rootfence"
_MIN_SECRET = 32
_SUSPENDED_DELAY = 2


def fenced_task(runs: Runs, secrets: Sequence[str]) -> type[Task]:
    """Return a base class for tasks that each run under a carrier of their own.

    A revoked task fails for good, and a suspended one is sent again at no retry's cost.
    The first of the `secrets` encrypts the tokens of new tasks, and any of them opens one.
    """
    if not secrets or any(len(secret) < _MIN_SECRET for secret in secrets):
        raise Error("INVALID", f"secrets must be a list of random strings of {_MIN_SECRET} characters or more")
    keys = [hmac.digest(secret.encode(), b"rootfence job", "sha256") for secret in secrets]
    seals = MultiFernet([Fernet(base64.urlsafe_b64encode(key)) for key in keys])
    return type("FencedTask", (_FencedTask,), {"_runs": runs, "_seals": seals})


class _FencedTask(Task):  # type: ignore[misc]  # Celery has no type hints.
    _runs: Runs
    _seals: MultiFernet

    def apply_async(self, args: Any = None, kwargs: Any = None, *more: Any, **options: Any) -> Any:
        # A chord's body is sent by whichever task ends last, so a retry could give it another carrier and other keys.
        if _leads_to_chord(options):
            raise Error(
                "INVALID", "a fenced task cannot be in a chord or lead to one; use a chain, or end with the group"
            )
        return super().apply_async(args, kwargs, *more, **self._with_carrier(options))

    def apply(self, *args: Any, **options: Any) -> Any:
        """Eager groups and chains come only this way."""
        return super().apply(*args, **(self._with_carrier(options) if ambient.get() else options))

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        request = self.request
        if request.called_directly or request.get("rootfence_work") or (request.is_eager and not _sealed(self)):
            return super().__call__(*args, **kwargs)
        try:
            request.rootfence_work = work = self._work(self._open(_sealed(self)))
            with Whole(work, finishes=False):
                return self.run(*args, **kwargs)
        except Error as error:
            if error.reason != "SUSPENDED":
                raise
            # Unlike `retry`, this leaves the count of retries as it is.
            again = self.signature_from_request(countdown=_SUSPENDED_DELAY)
            again.apply_async()
            raise Retry(exc=error, when=_SUSPENDED_DELAY, sig=again) from None

    def retry(self, *args: Any, **kwargs: Any) -> Any:
        if work := ambient.get():
            work.branch.raise_if_ended()
        return super().retry(*args, **kwargs)

    def _with_carrier(self, options: dict[str, Any]) -> dict[str, Any]:
        headers = dict(options.get("headers") or {})
        # A retry brings its header along. Another task that is given this one's headers must not get its keys.
        sender = self.app.current_worker_task
        is_passed_on = (
            sender and headers.get(_HEADER) == _sealed(sender) and options.get("task_id") != sender.request.id
        )
        if _HEADER not in headers or is_passed_on:
            headers[_HEADER] = self._seals.encrypt(self._new_carrier().encode()).decode()
        return options | {"headers": headers}

    def _new_carrier(self) -> str:
        """Return a task's token, or its parent's token and what tells the task from its siblings."""
        previous = self.app.current_worker_task
        if ambient.get() or not _sealed(previous):
            return current().job(self.name).branch.token()
        # Celery sends a callback, or a chain's next task, after the task before it has returned.
        # Its id would differ after a retry, so its place names it.
        token, _, which = self._open(_sealed(previous)).partition(" ")
        previous.request.rootfence_sent = sent = previous.request.get("rootfence_sent", 0) + 1
        carrier = f"{token} {digest(which, previous.name, sent)}"
        try:
            self._work(carrier).branch.token()
        except Error:
            # Raising would lose the task. It spawns when it starts, and until then no seal may take its parent.
            previous.request.rootfence_work = None
        return carrier

    def _work(self, carrier: str) -> Work:
        token, _, which = carrier.partition(" ")
        work = self._runs.work_of(token, "wait" if self.request.is_eager else "yield")
        return work.job(self.name, which) if which else work

    def _open(self, sealed: str | None) -> str:
        if sealed is None:
            raise Error("INVALID", "the task has no carrier; send it with delay or apply_async, inside a run")
        try:
            return self._seals.decrypt(sealed).decode()
        except InvalidToken:
            message = "no secret opens the task's token; give this worker the producer's"
            raise Error("UNAUTHENTICATED", message) from None


def _sealed(task: Task | None) -> str | None:
    return (task.request.headers or {}).get(_HEADER) if task else None


def _leads_to_chord(options: Mapping[str, Any]) -> bool:
    return bool(options.get("chord")) or _has_chord([options.get(name) for name in ("chain", "link", "link_error")])


def _has_chord(canvas: Any) -> bool:
    if not isinstance(canvas, Mapping):
        return any(_has_chord(part) for part in canvas or ())
    kind = canvas.get("subtask_type")
    parts = canvas["kwargs"]["tasks"] if kind in ("chain", "group") else ()
    return kind == "chord" or _leads_to_chord(canvas.get("options") or {}) or _has_chord(parts)


def _complete(sender: Task, **_: object) -> None:
    """This comes after Celery has sent the tasks that follow, since a carrier must spawn nothing after its finish."""
    if work := sender.request.get("rootfence_work"):
        work.branch.complete()


signals.task_success.connect(_complete)
