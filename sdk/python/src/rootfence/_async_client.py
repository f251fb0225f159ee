"""The client for asyncio."""

import functools
import os
import ssl
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ._client import Client
from ._steps import run_awaited, steps_of

P = ParamSpec("P")
T = TypeVar("T")


def _awaited(
    method: Callable[Concatenate[Client, P], T],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    @functools.wraps(method)
    async def call(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await run_awaited(steps_of(getattr(self.sync, method.__name__), *args, **kwargs))

    return call


class AsyncClient:
    """Client's calls, to be awaited. A call that is cancelled goes on with its retries, and may still take effect."""

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        key: str = "",
        key_file: str | os.PathLike[str] | None = None,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self.sync = Client(urls, key=key, key_file=key_file, tls=tls)
        """The same client with blocking calls, for a guard and for Runs."""

    spawn = _awaited(Client.spawn)
    commit = _awaited(Client.commit)
    create_root = _awaited(Client.create_root)
    reauthorize = _awaited(Client.reauthorize)
    renew = _awaited(Client.renew)
    finish = _awaited(Client.finish)
    finish_carrier = _awaited(Client.finish_carrier)
    is_revoked = _awaited(Client.is_revoked)
    rebind = _awaited(Client.rebind)
    revoke = _awaited(Client.revoke)
    revoke_carrier = _awaited(Client.revoke_carrier)
    unblock = _awaited(Client.unblock)
    suspend = _awaited(Client.suspend)
    resume = _awaited(Client.resume)
    suspend_services = _awaited(Client.suspend_services)
    resume_services = _awaited(Client.resume_services)
    list_service_suspensions = _awaited(Client.list_service_suspensions)
    list_blocks = _awaited(Client.list_blocks)
    get_revocation = _awaited(Client.get_revocation)
    get_certificate = _awaited(Client.get_certificate)
    get_activity = _awaited(Client.get_activity)
    get_top = _awaited(Client.get_top)
    list_incidents = _awaited(Client.list_incidents)
    get_incident = _awaited(Client.get_incident)
    get_bundle = _awaited(Client.get_bundle)
    close = _awaited(Client.close)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
