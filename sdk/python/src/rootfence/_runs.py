"""What the adapters for agent frameworks and queues share. It holds no permit and is no fence: it carries tokens."""

import ssl
from collections.abc import Mapping, Sequence
from typing import Literal

from ._branch import Branch, Tree
from ._client import Client
from ._proxies import Proxies
from ._unfinished import Unfinished
from ._work import Whole, Work


class Runs:
    """Starts runs. A process should share one.

    `proxies` has, for each protected HTTP API, the URLs of its proxies, and `tls` is for those.
    Without `tls`, a proxy's certificate may come from the client's certificate authorities or from the system's.
    """

    def __init__(
        self,
        client: Client,
        *,
        proxies: Mapping[str, str | Sequence[str]] | None = None,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        self._client = client
        self._unfinished = Unfinished()
        self._proxies = {service: Proxies(service, urls, tls, client._tls) for service, urls in (proxies or {}).items()}

    def run(
        self, token: str, name: str, *, services: Sequence[str] | None = None, allow: Sequence[str] | None = None
    ) -> Whole:
        """Run the block of a `with` or `async with` under a carrier of its own, and raise if that is found REVOKED.

        The token is a root's, which needs `services`, or a carrier's. The name is unique under it: the same name
        again is a retry of the same run, with the same carriers.
        """
        work = self.work_of(token, "wait").child(name, services, allow)
        work.branch.tree.top = work.branch
        return Whole(work, work.branch.complete)

    def work_of(self, token: str, when_suspended: Literal["wait", "yield"]) -> Work:
        """For adapters: return the work of a carrier that exists, such as a job's."""
        return Work(self._proxies, Branch(Tree(self._client, when_suspended, self._unfinished), token))
