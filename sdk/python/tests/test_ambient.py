import asyncio
import unittest
from collections.abc import AsyncIterator, Generator, Iterator
from contextlib import contextmanager
from contextvars import Context
from unittest import mock

from support import TOKEN

from rootfence import Carrier, Client, Error, Runs, Work, current, streaming
from rootfence._names import task_name

client = mock.create_autospec(Client, instance=True)
client.spawn.return_value = [Carrier("", TOKEN)]
runs = Runs(client)


def stream(name: str) -> Generator[bool, None, None]:
    with runs.run(TOKEN, name, services=["mail"]) as work:
        for _ in range(2):
            yield current() is work


@streaming
async def astream(name: str) -> AsyncIterator[bool]:
    async with runs.run(TOKEN, name, services=["mail"]) as work:
        for _ in range(2):
            yield current() is work


class AmbientTest(unittest.TestCase):
    def test_decorated_generators_keep_their_own_work(self) -> None:
        async def read() -> list[bool]:
            a, b = astream("a"), astream("b")
            return [await anext(a), await anext(b), *[own async for own in a], *[own async for own in b]]

        self.assertEqual([*zip(streaming(stream)("a"), streaming(stream)("b"), strict=True)], [(True, True)] * 2)
        self.assertEqual(asyncio.run(read()), [True] * 4)

    def test_no_work_begins_on_top_of_a_suspended_generator(self) -> None:
        a = stream("a")
        next(a)
        with self.assertRaisesRegex(Error, "INVALID.*rootfence.streaming"):
            next(stream("b"))
        self.assertEqual([*a], [True])

    def test_a_reader_keeps_its_own_work(self) -> None:
        with runs.run(TOKEN, "reader", services=["mail"]) as reader:
            self.assertEqual([(own, current()) for own in stream("a")], [(True, reader)] * 2)

    def test_a_generator_that_was_closed_elsewhere_hinders_nobody(self) -> None:
        a = stream("a")
        next(a)
        Context().run(a.close)
        self.assertRaises(Error, current)
        self.assertEqual([*stream("b")], [True, True])

    def test_a_context_manager_may_be_a_generator(self) -> None:
        @contextmanager
        def own_run() -> Iterator[Work]:
            with runs.run(TOKEN, "run", services=["mail"]) as work:
                yield work

        with own_run() as work, current().delegate("clerk", services=["mail"]) as clerk:
            self.assertIs(clerk.branch, work.child(task_name("clerk"), ["mail"]).branch)
