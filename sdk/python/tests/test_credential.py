import tempfile
import unittest
from pathlib import Path
from unittest import mock

from rootfence import Client, Error
from rootfence._credential import Credential


class KeyFileTest(unittest.TestCase):
    def test_a_file_is_read_again_and_an_empty_one_loses_no_key(self) -> None:
        with tempfile.TemporaryDirectory() as folder, mock.patch("rootfence._credential._FRESH", 0):
            file = Path(folder, "token")
            file.write_text("first\n")
            credential = Credential("", file)
            file.write_text("")
            self.assertEqual(credential.current(), "first")
            with self.assertRaisesRegex(Error, "key file"):
                Client("http://127.0.0.1:1", key_file=file)
            file.write_text("second")
            self.assertEqual(credential.current(), "second")
