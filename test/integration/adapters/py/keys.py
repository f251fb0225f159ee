"""Uses in which two orders could get one key, one order two keys, or a carrier its finish too early."""

import asyncio
import itertools
import os
import sys
import threading
from typing import Any
from unittest import TestCase

from celery import Celery, chord, group, signals
from celery.contrib.testing.worker import start_worker
from rig import SERVICES, TOKEN, order, report, runs

from rootfence import Client, Error, current
from rootfence.celery import fenced_task

REDIS = os.environ["REDIS"]
app = Celery(
    broker=f"redis+socket://{REDIS}" if REDIS else "memory://",
    backend="cache+memory://",
    task_cls=fenced_task(runs, ["s" * 32]),
)
run = runs.run(TOKEN, "run", services=SERVICES)


def shop(task: Any, then: str = "") -> None:
    order("tea")
    if then == "forwards":
        task.apply_async(headers=task.request.headers)
    if then == "calls itself":
        task()
    if then == "fans out":
        group(buy.si(), buy.si() | group(buy.si(), buy.si())).delay()
    if then in ("fails", "fans out") and not task.request.retries:
        raise task.retry(countdown=0)


buy = app.task(shop, name="buy", bind=True)


def work(tasks: int) -> None:
    """Run a worker until so many tasks have succeeded. It reports "between" after each."""
    succeeded = threading.Semaphore(0)

    def ended(state: str, **_: object) -> None:
        if state == "SUCCESS":
            report("between")
            succeeded.release()

    signals.task_postrun.connect(ended)
    with start_worker(app, perform_ping_check=False, shutdown_timeout=300, hostname="worker@localhost"):
        for _ in range(tasks):
            succeeded.acquire()


def eagerly(*canvases: Any) -> None:
    app.conf.task_always_eager = True
    with run:
        for canvas in canvases:
            canvas.delay().get()


def eager_retries() -> None:
    eagerly(buy.si("fails"), group(buy.si("fails"), buy.si("fails")), buy.si("fails") | buy.si("fails"))


def forwarded_headers() -> None:
    eagerly(buy.si("forwards"))


def calls_itself() -> None:
    eagerly(buy.si("calls itself"))


def groups() -> None:
    with run:
        buy.delay("fans out")
    work(9)


def chords() -> None:
    pair = [buy.si(), buy.si()]
    with run:
        for canvas in (
            chord(pair, buy.si()),
            buy.si() | group(pair) | buy.si(),
            chord([buy.si() | buy.si(), buy.si()], buy.si()),
            buy.si().set(link=buy.si() | chord(pair, buy.si())),
        ):
            with TestCase().assertRaisesRegex(Error, "INVALID.*chord"):
                canvas.delay()


def queued_link() -> None:
    with run:
        (buy.si() | buy.si()).delay()
    work(2)


def graph_in_a_job() -> None:
    from langgraph.graph import START, MessagesState, StateGraph

    from rootfence.langgraph import fenced_node

    def first(state: MessagesState) -> None:
        order("tea")
        report("between")

    def ticket(token: str) -> None:
        try:
            Client(os.environ["NODE"]).commit(token, "tickets", "own", "")
        finally:
            report("suspended")

    def second(state: MessagesState) -> None:
        current().use(ticket)

    nodes = StateGraph(MessagesState).add_sequence([fenced_node(first), fenced_node(second)])
    with run:
        token = current().job("graph").branch.token()
    with runs.work_of(token, "yield").entered():
        nodes.add_edge(START, "first").compile().invoke(MessagesState(messages=[]))


def retried_subgraph_asks() -> None:
    """The person approves a draft, which is ordered once, and refuses to pay. The subgraph fails once on the way."""
    from langchain_core.runnables import RunnableConfig
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, MessagesState, StateGraph
    from langgraph.types import Command, RetryPolicy, interrupt

    from rootfence.langgraph import fenced_node

    def questions(by_id: bool, is_nested: bool, fails: str) -> list[str]:
        asked: list[str] = []
        failures = {fails}

        def reach(place: str) -> None:
            if asked and place in failures:
                failures.clear()
                raise ConnectionError(place)

        def ask(state: MessagesState) -> None:
            reach("before")
            assert interrupt("draft") == "yes"
            order("tea")
            reach("between")
            assert interrupt("pay") == "no"

        def tip(state: MessagesState) -> None:
            reach("later")
            assert interrupt("tip") == "never"

        nodes = StateGraph(MessagesState).add_sequence([fenced_node(ask), fenced_node(tip)])
        inner = nodes.add_edge(START, "ask").compile()
        if is_nested:
            inner = StateGraph(MessagesState).add_node("inner", inner).add_edge(START, "inner").compile()
        outer = StateGraph(MessagesState).add_node("shop", inner, retry_policy=RetryPolicy(0.01, jitter=False))
        graph = outer.add_edge(START, "shop").compile(InMemorySaver())
        config: RunnableConfig = {"configurable": {"thread_id": f"{by_id} {is_nested} {fails}"}}
        given: Any = MessagesState(messages=[])
        while waiting := graph.invoke(given, config).get("__interrupt__"):
            asked.append(waiting[0].value)
            answer = {"draft": "yes", "pay": "no", "tip": "never"}[asked[-1]]
            given = Command(resume={waiting[0].id: answer} if by_id else answer)
        assert not failures
        return asked

    with run:
        for by_id, is_nested, fails in itertools.product((True, False), (True, False), ("between", "later", "before")):
            again = ["draft"] if fails == "before" else []
            TestCase().assertEqual(questions(by_id, is_nested, fails), [*again, "draft", "pay", "tip"])


def answers_with_and_without_ids() -> None:
    """A subgraph fails once before a question. Each question gets its own answer, whichever answers have an id."""
    from langchain_core.runnables import RunnableConfig
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, MessagesState, StateGraph
    from langgraph.types import Command, RetryPolicy, interrupt

    from rootfence.langgraph import fenced_node

    def play(is_async: bool, is_nested: bool, fails: str, *by_id: bool) -> None:
        asked: list[str] = []
        failures = {fails}

        def ask(question: str) -> None:
            if question in asked and question in failures:
                failures.clear()
                raise ConnectionError(question)
            TestCase().assertEqual(interrupt(question), f"answer to {question}")

        def draft(state: MessagesState) -> None:
            ask("draft")

        def pay(state: MessagesState) -> None:
            ask("pay")
            order("tea")

        nodes = StateGraph(MessagesState).add_sequence([fenced_node(draft), fenced_node(pay)])
        inner = nodes.add_edge(START, "draft").compile()
        if is_nested:
            inner = StateGraph(MessagesState).add_node("inner", inner).add_edge(START, "inner").compile()
        outer = StateGraph(MessagesState).add_node("shop", inner, retry_policy=RetryPolicy(0.01, jitter=False))
        graph = outer.add_edge(START, "shop").compile(InMemorySaver())
        config: RunnableConfig = {"configurable": {"thread_id": str((is_async, is_nested, fails, by_id))}}

        def invoke(given: Any) -> Any:
            return asyncio.run(graph.ainvoke(given, config)) if is_async else graph.invoke(given, config)

        state = invoke(MessagesState(messages=[]))
        for has_id in by_id:
            (waiting,) = state["__interrupt__"]
            asked.append(waiting.value)
            answer = f"answer to {waiting.value}"
            state = invoke(Command(resume={waiting.id: answer} if has_id else answer))
        assert "__interrupt__" not in state
        TestCase().assertEqual(asked, ["draft", fails, "pay"])

    both = (True, False)
    with run:
        for choices in itertools.product(both, both, ("draft", "pay"), both, both, both):
            play(*choices)


globals()[sys.argv[1]]()
print("result: done")
