"""One attempt at one node, over Connect JSON. A failure is UNAVAILABLE only if no byte of the request left."""

import json

from ._errors import Error
from ._http import Failure, Request, Trust, Unsent, parse_url
from ._messages import Json
from ._pool import Pool

_MAX_REPLY = 64 << 20


class Silence(Error):
    """The node did not answer in time."""


class Node:
    """One URL and its idle connections. It uses no proxy and follows no redirect."""

    def __init__(self, url: str, trust: Trust) -> None:
        self.url = url
        self.failed_at = 0.0
        self.reached = False
        """It has ever taken a connection."""
        self._pool = Pool(parse_url(url), trust)

    async def post(self, method: str, body: bytes, headers: dict[str, str], timeout: float) -> Json:
        headers = {"Content-Type": "application/json", **headers}
        try:
            reply = await self._pool.send(
                Request("POST", f"/rootfence.v1.{method}", headers, body, timeout, _MAX_REPLY)
            )
        except Failure as failure:
            error = Silence if isinstance(failure.cause, TimeoutError) else Error
            if isinstance(failure, Unsent):
                message = f"{self.url} cannot be reached ({failure}); check the URL and CA"
                raise error("UNAVAILABLE", message) from failure.cause
            self.reached = True
            message = f"{self.url} did not answer ({failure.cause!r}); try again with the same key"
            raise error("OUTCOME_UNKNOWN", message) from failure.cause
        self.reached = True
        return self._interpret(reply.status, reply.header("rootfence-reason"), reply.body)

    def close(self) -> None:
        self._pool.close()

    def _interpret(self, status: int, reason: str | None, reply: bytes) -> Json:
        try:
            answer = json.loads(reply)
        except (ValueError, RecursionError):
            answer = None
        if reason:
            raise _refusal(reason, answer if isinstance(answer, dict) else {})
        if status != 200 or not isinstance(answer, dict):
            message = f"{self.url} answered {status} with no reason or reply; try again with the same key"
            raise Error("OUTCOME_UNKNOWN", message)
        return answer


def _refusal(reason: str, answer: Json) -> Error:
    message = str(answer.get("message", ""))
    match answer:
        case {"details": [{"debug": dict(details)}, *_]}:
            return Error(reason, message, details)
    return Error(reason, message)
