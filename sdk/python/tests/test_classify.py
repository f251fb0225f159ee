import base64
import unittest
from http import HTTPStatus
from typing import Any

from support import TOKEN, vectors

from rootfence import Error, Guard, Result, is_read_method, kind_of_status
from rootfence._classify import classify
from rootfence._messages import upstream_key

VECTORS = vectors("classify.json")


def settlement_of(
    result: Result, read: bool, declarations: object, into: dict[str, Any] | None = None
) -> dict[str, Any]:
    """Return the Settle request that a guard sends for an act's result."""
    settled = {} if into is None else into

    def sink(method: str, request: dict[str, Any]) -> dict[str, Any]:
        if method != "Settle":
            return {"permit": "p1", "attemptId": "a1", "declarations": declarations, "proceed": True}
        settled.update(request)
        return {"receipt": {"id": "mail.0-1", "outcome": "committed"}}

    Guard("mail", sink).run(TOKEN, "k", "", lambda _: result, read=read)
    return settled


class ClassifyTest(unittest.TestCase):
    def test_statuses_and_methods(self) -> None:
        for kind, statuses in VECTORS["statuses"].items():
            self.assertEqual([kind_of_status(status) for status in statuses], [kind] * len(statuses))
        methods = VECTORS["readMethods"] + VECTORS["otherMethods"]
        self.assertEqual(list(filter(is_read_method, methods)), VECTORS["readMethods"])

    def test_cases(self) -> None:
        for v in VECTORS["cases"]:
            with self.subTest(v["name"]):
                kind, status, read = v["seen"]["kind"], v["seen"].get("status", 0), v["seen"].get("read", False)
                headers = v["seen"].get("headers", {}).items()
                got, want = classify(kind, status, read, v["declarations"], headers), v["want"]
                self.assertEqual(
                    [got.outcome, got.holds, got.same_key, got.relies_on, got.would_end],
                    [want[field] for field in ("outcome", "holds", "sameKey", "reliesOn", "wouldEnd")],
                )
                settled = settlement_of(Result("ok", "ref", status, kind, headers), read, v["declarations"])
                kept = "b2s=" if want["sameKey"] == "first_answer" else ""
                self.assertEqual(
                    [settled[field] for field in ("outcome", "declaration", "externalRef", "result")],
                    [want["outcome"], want["reliesOn"] or want["wouldEnd"], "ref", kept],
                )

    def test_a_status_alone_gives_the_kind(self) -> None:
        statuses = [0, 201, 404, 429, 500]
        outcomes = [settlement_of(Result(status=status), False, None)["outcome"] for status in statuses]
        self.assertEqual(outcomes, ["open", "committed", "refused", "not_processed", "open"])
        self.assertEqual(settlement_of(Result(), False, None)["outcome"], "committed")

    def test_an_answer_outlasts_a_withdrawn_declaration(self) -> None:
        def sink(method: str, request: dict[str, Any]) -> dict[str, Any]:
            if method != "Settle":
                declarations = {"readsHaveNoEffects": True}
                return {"permit": "p1", "attemptId": "a1", "declarations": declarations, "proceed": True}
            if request["declaration"]:
                return {"receipt": {"attemptId": "a1", "outcome": "open"}}
            return {"receipt": {"id": "mail.0-1", "outcome": request["outcome"]}}

        def outcome_of(status: int) -> str:
            return Guard("mail", sink).run(TOKEN, "k", "", lambda _: Result(status=status), read=True).outcome

        self.assertEqual([outcome_of(200), outcome_of(500)], ["committed", "open"])

    def test_a_status_out_of_its_place_leaves_the_permit_open(self) -> None:
        slips: list[Any] = [("{}", 202), ("{}", HTTPStatus.ACCEPTED), ("{}", "", "202"), ("{}", "", None)]
        for fields in slips:
            settled: dict[str, Any] = {}
            with self.subTest(fields), self.assertRaisesRegex(Error, r"OUTCOME_UNKNOWN.*status=\.\.\."):
                settlement_of(Result(*fields), False, None, settled)
            self.assertEqual(settled["outcome"], "open")

    def test_upstream_keys(self) -> None:
        for v in VECTORS["upstreamKeys"]:
            for carrier in v["carriers"]:
                digest = base64.b64decode(v["payloadDigest"])
                got = upstream_key(v["scope"] + "~g", v["service"], carrier, v["key"], digest)
                self.assertEqual(got, v["want"])
