import unittest
from datetime import datetime

from support import vectors

from rootfence import Error, stamped_key


def key_or_reason(created: str, job_id: str) -> str:
    try:
        return stamped_key(datetime.fromisoformat(created), job_id)
    except Error as error:
        return error.reason


class KeysTest(unittest.TestCase):
    def test_vectors(self) -> None:
        for v in vectors("keys.json"):
            self.assertEqual(key_or_reason(v["created"], v["id"]), v["want"])

    def test_a_time_needs_a_zone(self) -> None:
        self.assertEqual(key_or_reason("2027-01-15T08:00:00", "job-1"), "INVALID")
