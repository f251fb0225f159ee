"""The adapter for Celery. A task's carrier is spawned when it is sent, so a certificate lists queued tasks too."""

import base64
import hmac
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from copy import deepcopy
from functools import wraps
from typing import Any
from weakref import WeakSet

from celery import Celery, Task, current_app, signals
from celery.app.task import Context
from celery.exceptions import Retry
from cryptography.fernet import Fernet, InvalidToken, MultiFernet

from ._ambient import current, entered_work
from ._errors import Error
from ._names import digest
from ._runs import Runs
from ._steps import run_blocking
from ._work import Whole, Work

__all__ = ["fenced_task"]

_HEADER = "rootfence"
# A worker adds this to say whose the header is, since a task may pass its headers on.
_OWNER = "rootfence_owner"
# The option that names a task. Celery's own task_id cannot, since Celery makes one up for each task of a canvas.
_ID = "job_id"
_MUTABLE = ("args", "kwargs", "headers", "chain", "callbacks", "errbacks")
_MIN_SECRET = 32
_NO_CHORDS = "a fenced task cannot be in a chord, lead to one or follow one; use a chain, or end with the group"
_SUSPENDED_DELAY = 2
# Those that have fenced tasks. Celery's `current_app` is another one in any thread but the one that made them.
_apps: WeakSet[Celery] = WeakSet()


def fenced_task(runs: Runs, secrets: Sequence[str]) -> type[Task]:
    """Return a base class for tasks that each run under a carrier of their own.

    Each task needs the option `job_id`. The same sender, task and id give the same carrier.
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

    @classmethod
    def on_bound(cls, app: Celery) -> None:
        super().on_bound(app)
        _apps.add(app)

    def apply_async(self, args: Any = None, kwargs: Any = None, *more: Any, **options: Any) -> Any:
        # A chord's body is sent by whichever task ends last, so a retry could give it another carrier and other keys.
        if _leads_to_chord(options):
            raise Error("INVALID", _NO_CHORDS)
        _need_ids([options.get(name) for name in ("chain", "link", "link_error")])
        return super().apply_async(args, kwargs, *more, **_without_id(self._with_carrier(options)))

    def apply(self, *args: Any, **options: Any) -> Any:
        """Eager groups and chains come only this way."""
        return super().apply(*args, **_without_id(self._with_carrier(options) if entered_work() else options))

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        request = self.request
        if request.called_directly and not entered_work() and (caller := self._direct_caller(args)):
            return self._call_after(caller, args, kwargs)
        if request.called_directly or request.get("rootfence_began") or (request.is_eager and not _sealed(request)):
            return super().__call__(*args, **kwargs)
        work = self._work(self._open(_sealed(request)))
        request.headers[_OWNER] = _owner(self.name, request.as_execution_options())
        # The task may change what it was given, and a suspension must send it again as it came.
        first = {} if request.is_eager else deepcopy({name: request.get(name) for name in _MUTABLE})
        request.rootfence_work, request.rootfence_began, has_begun = work, True, False
        try:
            with Whole(work):
                has_begun = True
                result = self.run(*args, **kwargs)
        except Error as error:
            # A later task asks for its carrier when it starts, which is before anything that would retry it.
            is_outage = not has_begun and error.kind != "final" and not request.is_eager
            if error.reason != "SUSPENDED" and not is_outage:
                raise
            # Unlike `retry`, this leaves the count of retries as it is.
            again = self.signature_from_request(Context(vars(request) | first), countdown=_SUSPENDED_DELAY)
            again.apply_async()
            raise Retry(exc=error, when=_SUSPENDED_DELAY, sig=again) from None
        return result

    def retry(self, *args: Any, **kwargs: Any) -> Any:
        if work := entered_work():
            work.branch.raise_if_ended()
        return super().retry(*args, **kwargs)

    def _direct_caller(self, args: Sequence[object]) -> Context | None:
        """After a lost process, Celery calls an error callback in the main one, with the request as an argument."""
        task = self.app.current_worker_task
        request = task.request if task else next(iter(args), None)
        return request if isinstance(request, Context) and _sealed(request) else None

    def _call_after(self, caller: Context, args: Sequence[object], kwargs: Mapping[str, object]) -> Any:
        """The carrier is spawned at its first use, so that a callback which only logs also runs after a revoke."""
        token, _, which = self._open(_sealed(caller)).partition(" ")
        with self._runs.work_of(token, "wait").successor(self.name, f"called after {which}").entered() as work:
            result = super().__call__(*args, **kwargs)
        if work.branch.is_spawned:
            run_blocking(work.branch.complete())
        return result

    def _with_carrier(self, options: Mapping[str, Any]) -> dict[str, Any]:
        headers = dict(options.get("headers") or {})
        # A retry brings its header along. Another task that is given this one's headers must not get its carrier.
        sender = self.app.current_worker_task
        if sender and headers.get(_HEADER) == _sealed(sender.request):
            headers[_OWNER] = _owner(sender.name, sender.request.as_execution_options())
        own = _owner(self.name, options)
        if headers.pop(_OWNER, own) != own or _HEADER not in headers:
            headers[_HEADER] = self._seals.encrypt(self._new_carrier(_id_of(self.name, options)).encode()).decode()
        return {**options, "headers": headers}

    def _new_carrier(self, id: str) -> str:
        """Return a task's token, or its parent's token and what tells the task from its siblings."""
        previous = self.app.current_worker_task
        if entered_work() or not (previous and _sealed(previous.request)):
            return run_blocking(current().job(self.name, id).branch.token())
        # It is sent outside the previous task's body: it is a callback, a chain's next task, or a hook's.
        carrier = f"{self._open(_sealed(previous.request)).partition(' ')[0]} {digest(id)}"
        try:
            run_blocking(self._work(carrier).branch.token())
        except Error:
            # Raising would lose the task. It spawns when it starts, and until then no seal may take its parent.
            previous.request.rootfence_work = None
        return carrier

    def _work(self, carrier: str) -> Work:
        token, _, which = carrier.partition(" ")
        work = self._runs.work_of(token, "wait" if self.request.is_eager else "yield")
        return work.successor(self.name, which) if which else work

    def _open(self, sealed: str | None) -> str:
        if sealed is None:
            raise Error("INVALID", "the task has no carrier; send it with apply_async, inside a run")
        try:
            return self._seals.decrypt(sealed).decode()
        except InvalidToken:
            message = "no secret opens the task's token; give this worker the producer's"
            raise Error("UNAUTHENTICATED", message) from None


def _fenced_named(name: str) -> _FencedTask | None:
    tasks = (app.tasks.get(name) for app in (current_app, *_apps))
    return next((task for task in tasks if isinstance(task, _FencedTask)), None)


def _sealed(request: Context) -> str | None:
    return (request.headers or {}).get(_HEADER)


def _id_of(name: str, options: Mapping[str, Any]) -> str:
    # Celery sends this task by itself, and it makes no effect.
    id = str(uuid.uuid4()) if name == "celery.chord_unlock" else options.get(_ID)
    if not isinstance(id, str) or not id:
        raise Error(
            "INVALID",
            f"the task {name} needs an id; pass a string that is the same in every retry of its sender, "
            'as in apply_async(args, job_id="order-17") or a signature\'s set(job_id="order-17")',
        )
    return id


def _without_id(options: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in options.items() if name != _ID}


def _need_ids(later: Any) -> None:
    """A task that a worker refused to send would be lost, so the first sender is told."""
    for signature in _fenced_signatures(later, ("chain", "link", "link_error")):
        _id_of(signature["task"], signature.get("options") or {})


def _owner(name: str, options: Mapping[str, Any]) -> str:
    """A task that replaces another has the same id."""
    return digest(name, str(options.get("task_id")), options.get("replaced_task_nesting") or 0)


def _leads_to_chord(options: Mapping[str, Any]) -> bool:
    return bool(options.get("chord")) or _has_chord([options.get(name) for name in ("chain", "link", "link_error")])


def _has_chord(canvas: Any) -> bool:
    if not isinstance(canvas, Mapping):
        return any(_has_chord(part) for part in canvas or ())
    kind = canvas.get("subtask_type")
    parts = canvas["kwargs"]["tasks"] if kind in ("chain", "group") else ()
    return kind == "chord" or _leads_to_chord(canvas.get("options") or {}) or _has_chord(parts)


def _fenced_task_of(signature: Mapping[str, Any]) -> _FencedTask | None:
    # Celery gives every application a twin of each task, with that application's base class.
    task = getattr(signature, "_type", None) or _fenced_named(signature["task"])
    return task if isinstance(task, _FencedTask) else None


def _fenced_signatures(canvas: Any, links: Sequence[str]) -> Iterator[Mapping[str, Any]]:
    """Yield those in the canvas, and in the options that `links` names."""
    if isinstance(canvas, Mapping):
        # Celery has built-in tasks of these names, with the application's base class, but sends only their parts.
        if canvas.get("subtask_type") not in ("chain", "group", "chord") and _fenced_task_of(canvas):
            yield canvas
        parts = [(canvas.get("options") or {}).get(name) for name in links]
        if canvas.get("subtask_type"):
            parts += [canvas["kwargs"].get(name) for name in ("tasks", "header", "body")]
        canvas = parts
    for part in canvas or ():
        yield from _fenced_signatures(part, links)


def _refuse_fenced_tasks(after_chord: Any) -> None:
    if any(_fenced_signatures(after_chord, ("chain", "link", "chord"))):
        raise Error("INVALID", _NO_CHORDS)


def _with_carriers(canvas: Mapping[str, Any]) -> tuple[dict[str, Any], bool]:
    """Return a copy in which each fenced task that a plain one will send has a carrier, and whether it ends fenced."""
    kind, options = canvas.get("subtask_type"), canvas.get("options") or {}
    if kind == "chain":
        tasks, ends_fenced = _chain_with_carriers(canvas["kwargs"]["tasks"])
        return {**canvas, "kwargs": {**canvas["kwargs"], "tasks": tasks}}, ends_fenced
    if kind == "group":
        return {**canvas, "kwargs": {**canvas["kwargs"], "tasks": _each_with_carriers(canvas["kwargs"]["tasks"])}}, True
    if kind == "chord":
        _refuse_fenced_tasks(canvas)
        return dict(canvas), True
    if task := _fenced_task_of(canvas):
        return {**canvas, "options": task._with_carrier(options)}, True
    links = {"link": _each_with_carriers(options["link"])} if options.get("link") else {}
    return {**canvas, "options": {**options, **links}}, False


def _chain_with_carriers(chain: Sequence[Mapping[str, Any]]) -> tuple[list[Mapping[str, Any]], bool]:
    """The first fenced task sees to those after it."""
    tasks = list(chain)
    for place, task in enumerate(chain):
        if _has_chord(task):
            _refuse_fenced_tasks(chain[place + 1 :])
        tasks[place], is_fenced = _with_carriers(task)
        if is_fenced:
            return tasks, True
    return tasks, False


def _each_with_carriers(canvases: Any) -> list[dict[str, Any]]:
    return [_with_carriers(canvas)[0] for canvas in ([canvases] if isinstance(canvases, Mapping) else canvases)]


def _pass_over_plain_task(name: str, options: dict[str, Any]) -> None:
    """A plain task has no token, so the fenced tasks that follow it get their carriers when it is sent."""
    previous = current_app.current_worker_task
    has_token = entered_work() or (isinstance(previous, _FencedTask) and _sealed(previous.request))
    if not has_token or (_HEADER in (options.get("headers") or {}) and _fenced_named(name)):
        return
    _refuse_fenced_tasks(options.get("chord"))
    _need_ids([options.get("link"), options.get("chain")])
    if options.get("link"):
        options["link"] = _each_with_carriers(options["link"])
    if options.get("chain"):
        # A message lists its chain from the end.
        options["chain"] = _chain_with_carriers(options["chain"][::-1])[0][::-1]


def _passing_over(send_task: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(send_task)
    def send(app: Celery, /, name: str, *args: Any, **options: Any) -> Any:
        _pass_over_plain_task(name, options)
        return send_task(app, name, *args, **options)

    return send


def _complete(sender: Task, state: str, **_: object) -> None:
    """This comes after the tasks that follow have been sent, since a carrier must spawn nothing after its finish."""
    if state == "SUCCESS" and (work := sender.request.get("rootfence_work")):
        run_blocking(work.branch.complete())


# Celery only logs a signal's errors, so with `before_task_publish` a failed spawn would not reach the sender.
Celery.send_task = _passing_over(Celery.send_task)
signals.task_postrun.connect(_complete)
