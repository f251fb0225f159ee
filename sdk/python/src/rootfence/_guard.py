"""Fences effects that happen outside the sink.

The guard acts only while it holds an open permit, at most once for each permit, and just after the sink confirmed
that no fence has arrived. It settles only what it knows for certain, and otherwise leaves the permit open, so that a
revoke waits for a resolver. It never reports "this did nothing" about a call that may have done something.
"""

import asyncio
import contextlib
import dataclasses
import hashlib
import inspect
import os
import re
import secrets
import threading
import time
from collections.abc import Callable
from typing import Self

from ._background import Leftovers, Pulse, log, may_pass
from ._classify import classify, frees_key, kind_of_answer, read_headers
from ._errors import Error, is_transient, retry_blocking
from ._lock import Lock, Sweeper
from ._messages import (
    Attempt,
    Json,
    NoStatus,
    Receipt,
    Resolution,
    Result,
    Sink,
    read_receipt,
    to_base64,
    to_bytes,
    unreadable,
    upstream_key,
)
from ._resolver import Resolver
from ._settlement import body_of, settlement, with_result
from ._token import has_scoped_keys, narrow, parse_token

Act = Callable[[Attempt], Result | None]

_PATIENCE = 10.0
_MAX_ROUNDS = 3


class NotDone(Exception):
    """Raised by an act: the effect did not happen and cannot any more. A timeout or a 5xx status is no such case."""


class ResultLost(Exception):
    """Raised by an act: the upstream has finished with the attempt, and nobody can tell whether it happened."""


class Guard:
    """Runs the effects of one external service. Get one from Client.guard, share it, and close it at the end."""

    def __init__(self, service: str, sink: Sink, *, patience: float = _PATIENCE, lock: Lock | None = None) -> None:
        self._service = service
        self._sink = sink
        self._patience = patience
        self._pulse = Pulse(sink)
        self._leftovers = Leftovers(sink)
        self._has_resolver = False
        self._container_mark = _container_mark()
        self._sweeper = Sweeper(lock, sink, service) if lock else None

    def run(
        self,
        token: str,
        key: str,
        payload: bytes | str,
        act: Act,
        *,
        operation: str = "",
        read: bool = False,
        voidable: bool | None = None,
        void_scope: str = "",
        distinct: bool = False,
    ) -> Receipt:
        """Admit the effect, check its permit, call `act` and settle. A replay gets the first receipt, and does not act.

        The sink sees only the payload's digest, and refuses the key with any other. `act` must not resend, and must
        send nothing once it has ended. Its exception is the __cause__ of the Error, which is UNAVAILABLE for NotDone.
        Any other but ResultLost gives OUTCOME_UNKNOWN, and leaves the permit open. So does any value but a Result
        or None.

        `operation` labels the ledger's row. A carrier with a scope needs it to match, as "METHOD /path" or "tool:NAME".
        `read` says that the request only reads, which counts if the service declares that reads have no effects.
        `voidable` says whether the service's resolver can stop the attempt. By default it can only if run_resolver has
        been called on this guard. `void_scope` names the place where it can be voided, in at most 128 bytes.
        `distinct` says that other carriers' calls with this key and payload are other effects. By default they share
        `upstream_key`, and this gets IN_PROGRESS while one of them has no answer.
        """
        digest = hashlib.sha256(to_bytes(payload)).digest()
        effect = {
            "token": narrow(token, self._service),
            "key": key,
            "payloadDigest": to_base64(digest),
            "operation": operation,
            "read": read,
            "voidable": self._has_resolver if voidable is None else voidable,
            "voidScope": void_scope,
            "exclusive": not distinct,
        }
        # A root that is older than scoped keys keeps the upstream keys that it has always had.
        scope = ("~c" if distinct else "~s") if has_scoped_keys(token) else ""
        carrier = parse_token(token).carrier
        prefix = self._sweeper.holder_prefix() if self._sweeper else ""
        for _ in range(_MAX_ROUNDS):
            # "~g" marks a guard's permit, which nobody who finds it in a list can settle as its holder.
            holder = f"{prefix}{secrets.token_urlsafe(16)}{self._container_mark}{scope}~g"
            admitted = self._admit({**effect, "holder": holder})
            if isinstance(admitted, Receipt):
                receipt = admitted
            elif admitted.get("proceed") is not True and (unused := self._check(admitted["permit"])):
                receipt = unused
            else:
                derived = upstream_key(holder, self._service, carrier, key, digest)
                attempt = Attempt(admitted["attemptId"], carrier, key, operation, derived, void_scope)
                return self._act(admitted, attempt, act, read)
            if not frees_key(receipt.outcome):
                return with_result(dataclasses.replace(receipt, replayed=True))
            # The permit ended unused. Only a new Admit tells why: a revoke, a stale view or a rebind.
        raise Error("UNAVAILABLE", f"the sink withdrew {_MAX_ROUNDS} permits in a row before their use; try again")

    def run_resolver(
        self,
        resolve: Callable[[Attempt], Resolution],
        stop: threading.Event,
        resolves: Callable[[str], bool] | None = None,
    ) -> None:
        """Settle the service's due, voidable permits until `stop` is set. Every process of a service may run this.

        `resolve` either finds the attempt's effect or voids the attempt, in one atomic step at the upstream. Found
        must mean finished. Any exception decides nothing. Up to 256 calls run at once, each on a thread, and need
        timeouts of their own.

        `resolves` says whether all attempts with a void scope pass the place where `resolve` voids them. Without it
        an attempt may be another upstream's, so the outcomes "failed" and "unknown" decide nothing.
        """
        if resolves is not None and (not callable(resolves) or inspect.iscoroutinefunction(resolves)):
            raise TypeError('resolves must be a function that is not async, such as lambda scope: scope == "mail"')
        self._has_resolver = True
        Resolver(self._sink, self._service, resolve, resolves).run(stop)

    def close(self, timeout: float = _PATIENCE) -> None:
        """Wait for what the sink still has to be told. Call it after the last run has returned."""
        deadline = time.monotonic() + timeout
        if self._sweeper:
            self._sweeper.close(timeout)
        if left := self._leftovers.close(max(deadline - time.monotonic(), 0)):
            raise Error("OUTCOME_UNKNOWN", f"the sink was not told about {left} permits; a resolver must settle them")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _admit(self, request: Json) -> Json | Receipt:
        """Ask until the holder is known to have a permit or not. Otherwise give up, so that no revoke waits for it."""
        lost = False

        def ask() -> Json | Receipt:
            reply = self._sink("Admit", request)
            if reply.get("receipt"):
                return read_receipt(reply)
            if not reply.get("permit") or not reply.get("attemptId"):
                raise unreadable("permit")
            return reply

        def again(error: Error) -> bool:
            nonlocal lost
            lost = lost or (error.kind == "unknown" and error.reason != "IN_PROGRESS")
            # Another node may take what one could not.
            return error.reason == "UNAVAILABLE" or (lost and is_transient(error))

        try:
            return retry_blocking(ask, self._patience, again, new_work=True)
        except BaseException as error:
            if isinstance(error, Error) and (not lost or error.reason == "REVOKED"):
                raise
            # Even after a refusal, the copy that got no answer may be on its way.
            self._leftovers.add("Admit", {**request, "giveUp": True})
            if not isinstance(error, Error) or error.reason in ("IN_PROGRESS", "KEY_REUSED", "SUSPENDED"):
                raise
            raise _failure("OUTCOME_UNKNOWN", "the sink did not say whether it admitted the effect", error) from error

    def _check(self, permit: str) -> Receipt | None:
        """Return None to act. Otherwise fail the unused permit, and return its first settlement."""
        unanswered = None
        try:
            # A stale view is an answer, and is not waited out with a permit in hand.
            answer = retry_blocking(
                lambda: self._sink("CheckPermit", {"permit": permit}),
                self._patience,
                lambda error: is_transient(error) and error.reason != "STALE_VIEW",
            )
            if answer.get("proceed") is True:
                return None
        except Error as error:
            unanswered = None if error.reason == "STALE_VIEW" else error
        except BaseException:
            self._leftovers.add("Settle", settlement(permit, "failed"))
            raise
        receipt = self._settle(settlement(permit, "failed"), "an unused permit")
        if unanswered and receipt.outcome == "failed":
            raise _failure("UNAVAILABLE", "the permit could not be checked, so it was not used", unanswered)
        return receipt

    def _act(self, admitted: Json, attempt: Attempt, act: Act, read: bool) -> Receipt:
        result, raised = None, None
        try:
            with self._pulse.during(admitted["permit"]):
                result = act(attempt)
        except (Exception, asyncio.CancelledError) as error:  # An act is not async, so that came from its own loop.
            raised = error
        except (KeyboardInterrupt, SystemExit):
            # A signal may have raised this, while the act waits for a thread or a child that still sends.
            raise
        except BaseException as error:
            # Its raiser, such as gevent's timeout, must get it back.
            with contextlib.suppress(Error):
                self._conclude(admitted, attempt, None, error, read)
            raise
        return self._conclude(admitted, attempt, result, raised, read)

    def _conclude(
        self, admitted: Json, attempt: Attempt, result: Result | None, raised: BaseException | None, read: bool
    ) -> Receipt:
        stays_open = f"the upstream gave no certain answer, so attempt {attempt.id} stays open"
        if not _is_understood(result):
            # A future or a stream may send at any time, so the sink is not told that the holder has stopped.
            foreign = TypeError(
                f"act returned a {type(result).__name__} that does not show that its effect has finished; "
                "wait for the whole answer, and return Result(body, status=...) with the body as bytes or text"
            )
            raise _failure("OUTCOME_UNKNOWN", stays_open, foreign) from foreign
        if result is not None and (slip := _slip_in(result)):
            result, raised = None, slip

        headers = read_headers(result.headers) if result and result.status >= 400 else []
        seen = _observe(result, raised, headers)
        verdict = classify(*seen, read, admitted.get("declarations") or {}, headers)
        answered = result
        if result and verdict.same_key != "first_answer":
            result = Result(external_ref=result.external_ref)
        request = settlement(admitted["permit"], verdict.outcome, result, verdict.relies_on or verdict.would_end)
        if verdict.holds and raised is not None:
            with contextlib.suppress(Error):
                self._settle(request, f"attempt {attempt.id}")
            raise _failure("OUTCOME_UNKNOWN", stays_open, raised) from raised
        # The first settlement wins, whoever made it.
        receipt = self._settle(request, f"attempt {attempt.id}")
        if verdict.relies_on and receipt.outcome == "open":
            # The declaration was withdrawn meanwhile. What the answer proves without any still holds.
            verdict = classify(*seen, read, {})
            if not verdict.holds:
                request = settlement(admitted["permit"], verdict.outcome, answered)
                receipt = self._settle(request, f"attempt {attempt.id}")
            elif raised is not None:
                raise _failure("OUTCOME_UNKNOWN", stays_open, raised) from raised
        if "read" in (verdict.outcome, receipt.outcome) and raised is not None:
            message = f"the read got no answer ({raised!r}); it has no effects, so try again with a new key"
            raise Error("OUTCOME_UNKNOWN", message) from raised
        if receipt.outcome == "read" and not receipt.result:
            # A call with no effects has no result in its row if it failed, or if a suspension has ended its permit.
            receipt = dataclasses.replace(receipt, result=body_of(answered))
        if receipt.outcome != "failed":
            return with_result(receipt)
        if verdict.outcome != "committed":
            cause = NotDone("the attempt is void") if raised is None else raised
            raise _failure("UNAVAILABLE", "the upstream did not do the effect", cause) from cause
        log.error("attempt %s acted after it was settled as failed; fix the resolver, which must void it", attempt.id)
        raise Error(
            "OUTCOME_UNKNOWN",
            f"the upstream reports that it did attempt {attempt.id}, which was already settled as failed; "
            "the same key may act twice, so look at the upstream before trying again",
        )

    def _settle(self, request: Json, subject: str) -> Receipt:
        """The settlement outlives its caller: this process may be the only one that knows the outcome."""
        try:
            return retry_blocking(lambda: read_receipt(self._sink("Settle", request)), self._patience)
        except BaseException as error:
            if not isinstance(error, Error) or may_pass(error):
                self._leftovers.add("Settle", request)
            if not isinstance(error, Error):
                raise
            what = f"the sink did not confirm that {subject} is {request['outcome']}"
            raise _failure("OUTCOME_UNKNOWN", what, error) from error


def _container_mark() -> str:
    """Return the part of a holder by which an attester can say that its container has exited."""
    container = os.environ.get("ROOTFENCE_CONTAINER", "")
    if not re.fullmatch(r"[\w.-]{0,64}", container, re.ASCII):
        raise Error("INVALID", "ROOTFENCE_CONTAINER must have 1 to 64 letters, digits, dots, hyphens and underscores")
    return container and f"({container})"


def _is_understood(result: object) -> bool:
    return result is None or (isinstance(result, Result) and isinstance(result.body, bytes | bytearray | str))


def _slip_in(result: Result) -> TypeError | None:
    """Find a status that is out of its place, and so would be taken for none: Result(body, 202) sets external_ref."""
    ref: object = result.external_ref
    if isinstance(result.status, int) and isinstance(ref, str | None):
        return None
    return TypeError(
        f"act returned a Result with external_ref={ref!r:.60} and status={result.status!r:.60}; "
        "write Result(body, status=...), with the status as an int and any external_ref as text"
    )


def _observe(result: Result | None, raised: BaseException | None, headers: list[tuple[str, str]]) -> tuple[str, int]:
    """Return the kind and the status of what an act returned or raised."""
    if isinstance(raised, NotDone):
        return "not_sent", 0
    if isinstance(raised, ResultLost):
        return "final_failure", 0
    if raised is not None:
        return "no_answer", 0
    if result is None:
        return "done", 0
    status = int(result.status)
    return result.kind or ("done" if isinstance(result.status, NoStatus) else kind_of_answer(status, headers)), status


def _failure(reason: str, what: str, cause: BaseException) -> Error:
    return Error(reason, f"{what} ({type(cause).__name__}: {cause}); try again with the same key")
