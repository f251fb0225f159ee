import asyncio
import threading
import unittest

from rootfence import AsyncClient, Client, Error
from rootfence._threads import in_thread


class AsyncClientTest(unittest.IsolatedAsyncioTestCase):
    def test_it_has_every_call_of_the_client(self) -> None:
        missing = {name for name in set(dir(Client)) - set(dir(AsyncClient)) if not name.startswith("_")}
        self.assertEqual(missing, {"guard"})

    async def test_an_error_reaches_the_caller(self) -> None:
        def refuse() -> None:
            raise Error("REVOKED", "a test")

        with self.assertRaisesRegex(Error, "REVOKED"):
            await in_thread(refuse)

    async def test_calls_that_wait_hold_up_no_other(self) -> None:
        # This is more than asyncio's own pool has threads.
        barrier = threading.Barrier(40, timeout=120)
        arrivals = await asyncio.gather(*(in_thread(barrier.wait) for _ in range(barrier.parties)))
        self.assertEqual(sorted(arrivals), list(range(barrier.parties)))
