import os
import tempfile
import unittest
from unittest import mock

from rootfence._lock import Lock


class LockTest(unittest.TestCase):
    def test_it_proves_nothing_about_a_pod_on_another_machine(self) -> None:
        def name(machine: str, kubernetes: str) -> str:
            with mock.patch.dict(os.environ, ROOTFENCE_MACHINE=machine, KUBERNETES_SERVICE_HOST=kubernetes):
                return Lock(file.fileno()).holder_prefix().split(".")[0]

        with tempfile.TemporaryFile() as file:
            self.assertEqual(len({name("", ""), name("a", ""), name("b", ""), name("", "unused.invalid")}), 4)
            self.assertEqual(name("a", ""), name("a", "unused.invalid"))
