"""Builds settlements that the sink cannot refuse for their size: a permit must settle whatever its result."""

import re

from ._background import log
from ._errors import Error
from ._messages import Json, Receipt, Result, to_base64

_MAX_RESULT = 66 << 10
_MAX_EXTERNAL_REF = 1024
# It takes the place of a result that is too large. Every SDK knows it, and ledgers hold it.
_NOT_KEPT = b"rootfence: this result could not be kept"
_PLAIN_TEXT = re.compile(r"[^\x00-\x1f\x7f-\x9f\ud800-\udfff]*")


def body_of(result: object) -> bytes:
    """Return the result's body as a receipt holds it."""
    body = result.body if isinstance(result, Result) else b""
    if isinstance(body, str):
        body = body.encode(errors="replace")
    if not isinstance(body, bytes | bytearray) or len(body) > _MAX_RESULT:
        log.warning("settling a permit without its result, which must be at most %d bytes", _MAX_RESULT)
        return _NOT_KEPT
    return bytes(body)


def settlement(permit: str, outcome: str, result: object = None, declaration: str = "") -> Json:
    if not isinstance(result, Result | None):
        log.warning("settling a permit without its result, which is a %s; return a Result", type(result).__name__)
    ref = result.external_ref if isinstance(result, Result) else ""
    if not isinstance(ref, str) or not _PLAIN_TEXT.fullmatch(ref) or len(ref.encode()) > _MAX_EXTERNAL_REF:
        log.warning("settling a permit without its reference, which must be %d bytes of plain text", _MAX_EXTERNAL_REF)
        ref = ""
    return {
        "permit": permit,
        "outcome": outcome,
        "externalRef": ref,
        "result": to_base64(body_of(result)),
        "upstreamFinished": outcome == "unknown",
        "declaration": declaration,
    }


def with_result(receipt: Receipt) -> Receipt:
    """Return the receipt, unless its result could not be kept."""
    if receipt.result != _NOT_KEPT:
        return receipt
    raise Error(
        "ANSWER_UNAVAILABLE",
        f"attempt {receipt.attempt_id} is {receipt.outcome}, so do not repeat it, but its result was not kept",
        {"receipt": receipt.id, "outcome": receipt.outcome},
    )
