"""Decides whether an outside request can still land, and what happened. sdk/vectors/classify.json has the cases."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal

from ._background import log
from ._messages import AnswerKind, Json

_READS = "reads-have-no-effects"
_ANY_TIME = "finished-within"
_INTERNAL_ERROR = -32603


@dataclass(frozen=True)
class Verdict:
    """What an observation means for its permit."""

    outcome: str
    same_key: Literal["runs", "first_answer", "in_progress"] = "first_answer"
    relies_on: str = ""
    """The declaration without which the outcome would be another."""
    would_end: str = ""
    """The declaration that would have ended an attempt that stays open."""

    @property
    def holds(self) -> bool:
        """The request may still land, so a revoke's acknowledgement waits."""
        return self.outcome == "open"


def kind_of_answer(status: int, headers: Sequence[tuple[str, str]]) -> AnswerKind:
    """Return the kind of a whole HTTP answer from an API. The headers are those of `read_headers`."""
    kind = kind_of_status(status)
    asks_for_retry = any(
        value if name == "retry-after" else name in ("stripe-should-retry", "x-should-retry") and value == "true"
        for name, value in headers
    )
    return "send_again" if kind == "refusal" and status >= 400 and asks_for_retry else kind


def kind_of_status(status: int) -> AnswerKind:
    """Return the kind of an answer with no header that asks for a retry."""
    if status == 202:
        return "started"
    if status in (307, 308, 401, 407, 421, 425, 429):
        return "send_again"
    if status in (406, 501, 505):
        return "final_failure"
    if _can_be_final(status):
        return "doubtful_failure"
    if 200 <= status < 300 or status in (301, 302, 303, 304):
        return "done"
    return "refusal" if 300 <= status < 500 else "no_answer"


def is_read_method(method: str) -> bool:
    """Report whether HTTP defines the method as one that only reads."""
    return method in ("GET", "HEAD", "OPTIONS", "PROPFIND", "REPORT", "SEARCH", "QUERY")


def classify(
    kind: str, status: int, read: bool, declarations: Json, headers: Iterable[tuple[str, str]] = ()
) -> Verdict:
    """Go only by what the holder saw and what the service's owner declared. An unknown kind is no answer."""
    if kind == "not_sent":
        return Verdict("failed", "runs")
    if kind == "send_again":
        return Verdict("not_processed", "runs")
    is_failure = kind in ("refusal", "final_failure", "doubtful_failure")
    if is_failure and status in declarations.get("notProcessedStatuses", ()):
        return Verdict("not_processed", "runs", relies_on=f"not-processed-status={status}")
    if is_failure and status >= 500 and (header := _first_set(declarations.get("notSentHeaders", ()), headers)):
        return Verdict("not_processed", "runs", relies_on=f"not-sent-header={header}")
    if kind == "refusal":
        return Verdict("refused")
    if read and declarations.get("readsHaveNoEffects") is True:
        return Verdict("read", relies_on=_READS)
    if kind == "done" and not read and status in (301, 302, 304):
        return Verdict("unknown")  # A write that is turned away, as to a login page, gets these too.
    if kind == "done":
        return Verdict("committed")
    if kind == "final_failure":
        return Verdict("unknown")
    declarable = kind in ("started", "doubtful_failure") and _can_be_final(status)
    final_status = f"final-status={status}"
    if declarable and status in declarations.get("finalStatuses", ()):
        return Verdict("committed" if kind == "started" else "unknown", relies_on=final_status)
    would_end = final_status if declarable else _READS if read else _ANY_TIME
    return Verdict("open", "first_answer" if kind == "started" else "in_progress", would_end=would_end)


def frees_key(outcome: str) -> bool:
    return outcome in ("failed", "not_processed")


def read_headers(headers: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
    """Return them with their names in lower case. Headers that cannot be read prove nothing."""
    try:
        return [(name.lower(), value) for name, value in headers]
    except (TypeError, ValueError, AttributeError):
        log.warning("a Result's headers are not pairs of text; write headers=response.headers.items()")
        return []


def _first_set(names: Iterable[str], headers: Iterable[tuple[str, str]]) -> str:
    """Return the first of the names whose only value is 1."""
    pairs = read_headers(headers)
    return next((name for name in names if [value for other, value in pairs if other == name] == ["1"]), "")


def _can_be_final(status: int) -> bool:
    return status in (202, 408, _INTERNAL_ERROR) or (499 <= status < 600 and status not in (501, 505))
