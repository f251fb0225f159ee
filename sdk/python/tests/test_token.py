import dataclasses
import unittest

from support import TOKEN, told, vectors

from rootfence import narrow, parse_token, protected_headers


class TokenTest(unittest.TestCase):
    def test_vectors(self) -> None:
        tokens = vectors("tokens.json")
        for v in tokens["parse"]:
            parsed = parse_token(v["token"])
            got = dataclasses.asdict(parsed) | {"carrier": parsed.carrier, "audiences": list(parsed.audiences)}
            got["allow"] = [list(patterns) for patterns in parsed.allow]
            self.assertEqual(got, v["want"], v["name"])
        for v in tokens["narrow"]:
            self.assertEqual(told(narrow, v["token"], *v["services"]), v["want"], v["name"])
        for v in tokens["damaged"]:
            self.assertEqual(told(parse_token, v["token"]), v["want"], v["name"])

    def test_headers_hold_one_mac_and_a_quoted_key(self) -> None:
        want = {"Rootfence-Token": narrow(TOKEN, "mail"), "Idempotency-Key": r'"a \"b\" \\"'}
        self.assertEqual(protected_headers(TOKEN, "mail", 'a "b" \\'), want)
        for key in ("", "a\r\nHost: b", "a\n", "é"):
            self.assertEqual(told(protected_headers, TOKEN, "mail", key), "INVALID")
