import asyncio
import contextlib
import queue
import tempfile
import threading
import unittest
from collections.abc import Callable
from typing import Any

from support import TOKEN, told, vectors

from rootfence import Attempt, Error, Guard, NotDone, Resolution, Result, ResultLost
from rootfence._lock import take_lock

VECTORS = vectors("guard.json")
EFFECT = VECTORS["effect"]
ADMITTED = [["admit 1", "p1"], ["check p1", "proceed"]]
SETTLE = "settle p1 committed ref b2s="
LOST = "OUTCOME_UNKNOWN"


class Script:
    """Both the sink and the upstream."""

    def __init__(self, steps: list[list[str]]) -> None:
        self.answers = iter(answer for _, answer in steps)
        self.calls: list[str] = []
        self.holders: dict[str, int] = {}

    def answer(self, call: str) -> str:
        self.calls.append(call)
        answer = next(self.answers, "INVALID")
        if answer == "interrupt":
            raise KeyboardInterrupt
        if answer.isupper():
            raise Error(answer, "scripted")
        return answer

    def sink(self, method: str, request: dict[str, Any]) -> Any:
        if method == "Admit":
            assert all(request[field] == EFFECT[field] for field in ("token", "key", "payloadDigest"))
            holder = self.holders.setdefault(request["holder"], len(self.holders) + 1)
            words = ["give up" if request.get("giveUp") else "admit", str(holder)]
        elif method == "CheckPermit":
            words = ["check", request["permit"]]
        else:
            words = ["settle", *(request[field] for field in ("permit", "outcome", "externalRef", "result"))]
            words.append("finished" * request["upstreamFinished"])
        return VECTORS["replies"][self.answer(" ".join(filter(None, words)))]

    def act(self, attempt: Attempt) -> Any:
        answer = self.answer(f"act {attempt.id}")
        if answer == "done":
            return Result("ok", "ref")
        if answer == "oversized":
            return Result(bytes((66 << 10) + 1), "a\nb")
        if answer == "status 0":
            return Result(status=0)
        if answer == "cancelled":
            raise asyncio.CancelledError
        if answer == "coroutine":
            coroutine = asyncio.sleep(0)
            coroutine.close()
            return coroutine
        raise {"not done": NotDone, "result lost": ResultLost}.get(answer, OSError)(answer)


class GuardTest(unittest.TestCase):
    def play(self, steps: list[list[str]], want: str, patience: float = 60) -> None:
        script = Script(steps)
        with Guard("mail", script.sink, patience=patience) as guard:
            try:
                got = told(guard.run, TOKEN, EFFECT["key"], EFFECT["payload"], script.act)
            except KeyboardInterrupt:
                got = "interrupt"
        self.assertEqual((script.calls, got), ([call for call, _ in steps], want))

    def test_closing_waits_until_a_dead_holder_is_reported(self) -> None:
        settled: list[str] = []

        def sink(method: str, request: dict[str, Any]) -> dict[str, Any]:
            if method == "Settle":
                settled.append(f"{request['permit']} {request['outcome']}")
                return {}
            made.wait()
            assert guard._sweeper
            guard._sweeper._closing.wait()
            holders = {"dead": request["holderPrefix"] + "earlier.1~g", "own": lock.holder_prefix(), "other": "x~g"}
            return {"permits": [{"permit": permit, "holder": holder} for permit, holder in holders.items()]}

        made, lock = threading.Event(), take_lock(self.enterContext(tempfile.TemporaryDirectory()) + "/lock")
        with Guard("mail", sink, lock=lock) as guard:
            made.set()
        self.assertEqual(settled, ["dead open"])

    def test_scripts(self) -> None:
        for v in VECTORS["scripts"]:
            with self.subTest(v["name"]):
                self.play(v["steps"], v["want"])

    def test_what_outlasts_patience_goes_on_in_the_background(self) -> None:
        self.play([["admit 1", LOST], ["give up 1", LOST], ["give up 1", "failed"]], LOST, 0)
        self.play([ADMITTED[0], ["check p1", LOST], ["settle p1 failed", "failed"]], "UNAVAILABLE", 0)
        self.play([*ADMITTED, ["act a1", "done"], [SETTLE, "UNAVAILABLE"], [SETTLE, "committed"]], LOST, 0)

    def test_an_interrupt_leaves_open_only_what_is_uncertain(self) -> None:
        self.play([["admit 1", "interrupt"], ["give up 1", "failed"]], "interrupt")
        self.play([ADMITTED[0], ["check p1", "interrupt"], ["settle p1 failed", "failed"]], "interrupt")
        self.play([*ADMITTED, ["act a1", "interrupt"]], "interrupt")
        self.play([*ADMITTED, ["act a1", "done"], [SETTLE, "interrupt"], [SETTLE, "committed"]], "interrupt")

    def test_an_async_act_is_not_taken_for_done(self) -> None:
        self.play([*ADMITTED, ["act a1", "coroutine"]], LOST)

    def test_the_status_0_is_no_answer(self) -> None:
        self.play([*ADMITTED, ["act a1", "status 0"], ["settle p1 open", "open"]], "open")

    def test_a_cancelled_act_reports_that_it_has_stopped(self) -> None:
        self.play([*ADMITTED, ["act a1", "cancelled"], ["settle p1 open", "open"]], LOST)

    def test_close_says_that_permits_may_stay_open(self) -> None:
        def down(*_: object) -> Any:
            raise Error(LOST, "scripted")

        guard = Guard("mail", down, patience=0)
        self.assertEqual(told(guard.run, TOKEN, "k", "", print), LOST)
        self.assertEqual(told(guard.close, 0.01), LOST)

    def test_the_resolver_reads_every_page_and_settles_only_what_is_decided(self) -> None:
        permit = {"permit": "p1", "attemptId": "a1", "carrier": "run-7/1/3", "key": "k", "voidable": True}
        unstoppable = {**permit, "permit": "p2", "attemptId": "a2", "voidable": False}
        findings: list[Any] = [
            NotDone("no connection"),
            None,
            Resolution("open"),
            Resolution("committed", Result("ok", "ref")),
        ]
        settled: queue.Queue[dict[str, Any]] = queue.Queue()
        stop = threading.Event()
        self.addCleanup(stop.set)

        def sink(method: str, request: dict[str, Any]) -> dict[str, Any]:
            if method == "ListPermits":
                return {"permits": [unstoppable, permit]} if request["pageToken"] else {"nextPageToken": "2"}
            settled.put(request)
            return {}

        def resolve(_: Attempt) -> Any:
            if isinstance(found := findings.pop(0), Exception):
                raise found
            return found

        threading.Thread(target=Guard("mail", sink).run_resolver, args=(resolve, stop, lambda _: True)).start()
        request = settled.get(timeout=60)
        self.assertEqual([request[field] for field in ("permit", "outcome", "result")], ["p1", "committed", "b2s="])


class TestVoidable(unittest.TestCase):
    def test_a_resolver_is_given_no_adapters_permit(self) -> None:
        scopes = vectors("scopes.json")
        permit = {"permit": "p", "carrier": "run-7/1/3", "key": "k", "voidable": True}
        permits = [{**permit, "attemptId": scope, "voidScope": scope} for scope in scopes["adapters"] + scopes["own"]]
        stated = scopes["stated"].items()
        permits += [{**permit, "attemptId": scope, "voidScope": scope, "adapter": by} for scope, by in stated]
        own = scopes["own"] + [scope for scope, by in stated if by == "own"]
        given: queue.Queue[str] = queue.Queue()
        stop = threading.Event()

        def sink(_: str, __: dict[str, Any]) -> dict[str, Any]:
            stop.set()
            return {"permits": permits}

        def resolve(attempt: Attempt) -> Resolution:
            given.put(attempt.void_scope)
            return Resolution("open")

        with Guard("mail", sink) as guard:
            guard.run_resolver(resolve, stop)
        self.assertCountEqual([given.get(timeout=60) for _ in own], own)
        self.assertTrue(given.empty())

    def settled_by(self, resolves: Callable[[str], bool] | None, count: int) -> list[str]:
        """Resolve an attempt of each outcome at two upstreams, and return the settlements of one poll."""
        permit = {"carrier": "run-7/1/3", "voidable": True}
        permits = [
            {**permit, "permit": f"{scope} {key}", "attemptId": scope + key, "key": key, "voidScope": scope}
            for scope in ("mail", "")
            for key in ("committed", "failed", "unknown", "open")
        ]
        settled: list[str] = []
        asked: queue.Queue[threading.Thread] = queue.Queue()
        stop = threading.Event()

        def sink(method: str, request: dict[str, Any]) -> dict[str, Any]:
            if method == "Settle":
                settled.append(request["permit"])
            stop.set()
            return {"permits": permits}

        def resolve(attempt: Attempt) -> Resolution:
            asked.put(threading.current_thread())
            outcome: Any = attempt.key
            return Resolution(outcome)

        with Guard("mail", sink) as guard:
            guard.run_resolver(resolve, stop, *([resolves] if resolves else []))
        for _ in range(count):
            asked.get(timeout=60).join()
        return sorted(settled)

    def test_one_resolver_does_not_void_anothers_attempt(self) -> None:
        self.assertEqual(self.settled_by(None, 8), [" committed", "mail committed"])
        own = ["mail committed", "mail failed", "mail unknown"]
        self.assertEqual(self.settled_by(lambda scope: scope == "mail", 4), own)
        self.assertEqual(self.settled_by(lambda scope: scope[0] == "m", 4), own)

    def test_an_answer_that_has_not_come_claims_no_scope(self) -> None:
        async def is_ours(_: str) -> bool:
            return False

        slip: Any = is_ours
        with self.assertRaisesRegex(TypeError, "not async"):
            self.settled_by(slip, 0)
        with contextlib.closing(asyncio.new_event_loop()) as loop:
            later: Any = loop.create_future()
            own = ["mail committed", "mail failed", "mail unknown"]
            self.assertEqual(self.settled_by(lambda scope: scope == "mail" or later, 4), own)

    def test_the_default_is_true_only_at_a_guard_that_has_a_resolver(self) -> None:
        sent: list[bool] = []

        def sink(_: str, request: dict[str, Any]) -> Any:
            sent.append(request["voidable"])
            raise Error("REVOKED", "scripted")

        def run(voidable: bool | None = None) -> None:
            with self.assertRaises(Error):
                guard.run(TOKEN, "k", "", lambda _: None, voidable=voidable)

        stopped = threading.Event()
        stopped.set()
        with Guard("mail", sink) as guard:
            run()
            run(voidable=True)
            guard.run_resolver(lambda _: Resolution("failed"), stopped)
            run()
            run(voidable=False)
        self.assertEqual(sent, [False, True, True, False])


class TestExclusive(unittest.TestCase):
    def test_an_older_root_is_exclusive_and_keeps_its_upstream_keys(self) -> None:
        sent: list[tuple[bool, bool]] = []

        def sink(_: str, request: dict[str, Any]) -> Any:
            sent.append((request["exclusive"], request["holder"].count("~") == 1))
            raise Error("REVOKED", "scripted")

        with Guard("mail", sink) as guard:
            for distinct in (False, True):
                with self.assertRaises(Error):
                    guard.run(TOKEN, "k", "", lambda _: None, distinct=distinct)
        self.assertEqual(sent, [(True, True), (False, True)])
