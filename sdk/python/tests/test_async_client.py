import asyncio
import threading
import unittest

from support import TOKEN, ScriptedNode

from rootfence import AsyncClient, Client, Error


class AsyncClientTest(unittest.IsolatedAsyncioTestCase):
    def test_it_has_every_call_of_the_client(self) -> None:
        missing = {name for name in set(dir(Client)) - set(dir(AsyncClient)) if not name.startswith("_")}
        self.assertEqual(missing, {"guard"})

    async def test_an_error_reaches_the_caller(self) -> None:
        node = self.enterContext(ScriptedNode(forever="REVOKED"))
        async with AsyncClient(node.url) as client:
            with self.assertRaisesRegex(Error, "REVOKED"):
                await client.commit(TOKEN, "mail", "k")

    async def test_a_call_whose_connection_breaks_is_repeated_with_its_key(self) -> None:
        node = self.enterContext(ScriptedNode(["hang up", "silence"]))
        async with AsyncClient(node.url) as client:
            self.assertEqual((await client.commit(TOKEN, "mail", "k", retry_for=120)).outcome, "committed")
        self.assertGreaterEqual(len(node.requests), 3)
        self.assertEqual({request["key"] for _, request in node.requests}, {"k"})

    async def test_calls_that_wait_for_the_map_hold_up_no_other_client(self) -> None:
        slow, quick, released = self.enterContext(ScriptedNode()), self.enterContext(ScriptedNode()), threading.Event()
        slow.before_map = lambda: released.wait(120)
        async with AsyncClient(slow.url) as waiting, AsyncClient(quick.url) as other:
            calls = asyncio.gather(*(waiting.commit(TOKEN, "mail", "k", retry_for=120) for _ in range(4)))
            await asyncio.sleep(0)
            self.assertEqual((await other.commit(TOKEN, "mail", "k")).outcome, "committed")
            self.assertFalse(calls.done())
            released.set()
            self.assertEqual({receipt.outcome for receipt in await calls}, {"committed"})
