import unittest
from unittest import mock

from rootfence import Client, Error, RootEpoch


class RenewalsTest(unittest.TestCase):
    def test_a_retry_keeps_its_number(self) -> None:
        renewed = {"expiresAt": "2030-01-01T00:00:00Z"}
        answers = [Error("OUTCOME_UNKNOWN", "late"), renewed, renewed]
        client = self.enterContext(Client("http://127.0.0.1:1"))
        with mock.patch.object(client, "_authority", side_effect=answers) as send:
            client.renew(RootEpoch("run", 1))
            client.renew(RootEpoch("run", 1))
        first, retry, second = (call.args[1] for call in send.call_args_list)
        self.assertEqual(first, retry)
        self.assertEqual(first["sender"], second["sender"])
        self.assertLess(int(first["sequence"]), int(second["sequence"]))
