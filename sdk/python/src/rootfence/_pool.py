"""The connections to one server, for calls that block and for calls that are awaited."""

import dataclasses
from typing import TYPE_CHECKING

from ._fork import begin_in_each_process
from ._http import Origin, Reply, Request, Trust
from ._pool_blocking import BlockingPool
from ._steps import in_worker, is_awaited

if TYPE_CHECKING:
    from ._pool_awaited import AwaitedPool


class Pool:
    """No call waits for another call's connection. A forked child makes its own, or it would read its parent's answers.

    Plain text goes only to a loopback address, unless the server is `foreign`, and so gets no key or token.
    """

    def __init__(self, origin: Origin, trust: Trust, *, foreign: bool = False) -> None:
        self._settings = (origin, trust, foreign)
        self._origin = origin
        begin_in_each_process(self)

    def begin(self) -> None:
        self._blocking: BlockingPool | None = None
        self._awaited: AwaitedPool | None = None

    async def send(self, request: Request) -> Reply:
        """Send the request once, and raise Failure if no whole answer comes."""
        # Both libraries send the same headers, so a retry is the same request whichever makes it.
        usual = {"Host": self._origin.authority, "User-Agent": "rootfence-python", "Accept-Encoding": "identity"}
        request = dataclasses.replace(request, headers={**usual, **request.headers})
        if not is_awaited():
            reply = self.for_blocking().send(request)
        elif _is_spelled_alike(request):
            reply = await self._for_awaited().send(request)
        else:
            reply = await in_worker(lambda: self.for_blocking().send(request))
        if reply.status >= 500 and reply.header("connection") == "close":
            self.close()  # An edge has sent this client away, and the idle connections may all lead to that edge.
        return reply

    def close(self) -> None:
        """Close the idle connections. Calls that are under way go on, and later ones connect again."""
        if self._blocking:
            self._blocking.close_idle()
        if self._awaited:
            self._awaited.close_idle()

    def for_blocking(self) -> BlockingPool:
        """Threads that race here make a pool too many, which is closed when its call has ended."""
        self._blocking = self._blocking or BlockingPool(*self._settings)
        return self._blocking

    def _for_awaited(self) -> "AwaitedPool":
        if not self._awaited:
            # A program that never awaits a call is spared the import of aiohttp.
            from ._pool_awaited import AwaitedPool

            self._awaited = AwaitedPool(*self._settings)
        return self._awaited


def _is_spelled_alike(request: Request) -> bool:
    """Unlike urllib3, aiohttp drops an empty query, takes only text for a header, and writes that in UTF-8."""
    texts = (*request.headers, *request.headers.values())
    is_plain = all(isinstance(text, str) and text.isascii() and text.isprintable() for text in texts)
    return is_plain and not request.target.endswith("?")
