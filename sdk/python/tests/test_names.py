import unittest
from contextlib import ExitStack
from unittest import mock

from support import TOKEN, vectors

from rootfence import Carrier, Client, Runs


def derive(way: list[list[str]]) -> list[str]:
    """Follow the way from a run, and return the names that were spawned."""
    client = mock.create_autospec(Client, instance=True)
    client.spawn.return_value = [Carrier("", TOKEN)]
    with ExitStack() as blocks:
        work = blocks.enter_context(Runs(client).run(TOKEN, "run", services=["mail"]))
        for kind, *words in way:
            if kind == "delegate":
                work = blocks.enter_context(work.delegate(*words))
            elif kind == "job":
                work.job(*words)
            else:
                work = work.agent(*words)
                work.before_model()
    return [call.args[1].name for call in client.spawn.call_args_list]


class NamesTest(unittest.TestCase):
    def test_vectors(self) -> None:
        for v in vectors("names.json"):
            self.assertEqual(derive(v["way"]), v["python"])
