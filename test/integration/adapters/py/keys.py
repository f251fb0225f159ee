"""Uses in which two orders could get one key, one order two keys, or a carrier its finish too early."""

import asyncio
import itertools
import os
import sys
import threading
from collections.abc import Callable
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


def shop(task: Any, then: str = "", line: int = 1) -> None:
    order(f"tea/{line}")
    if then == "forwards":
        task.apply_async(headers=task.request.headers, job_id="forwarded")
    if then == "calls itself":
        task(line=2)
    if then == "fans out":
        group(job(1), job(2) | group(job(3), job(4))).delay()
    if then in ("fails", "fans out") and not task.request.retries:
        raise task.retry(countdown=0)


buy = app.task(shop, name="buy", bind=True)


def job(id: int, then: str = "") -> Any:
    return buy.si(then).set(job_id=str(id))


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
    eagerly(job(1, "fails"), group(job(2, "fails"), job(3, "fails")), job(4, "fails") | job(5, "fails"))


def forwarded_headers() -> None:
    eagerly(job(1, "forwards"))


def calls_itself() -> None:
    eagerly(job(1, "calls itself"))


def groups() -> None:
    with run:
        job(1, "fans out").delay()
    work(9)


def chords() -> None:
    pair = [job(1), job(1)]
    with run:
        for canvas in (
            chord(pair, job(1)),
            job(1) | group(pair) | job(1),
            chord([job(1) | job(1), job(1)], job(1)),
            job(1).set(link=job(1) | chord(pair, job(1))),
        ):
            with TestCase().assertRaisesRegex(Error, "INVALID.*chord"):
                canvas.delay()


def missing_ids() -> None:
    """No part of a canvas is sent while one of its later tasks has no id."""
    with run:
        for canvas in (
            buy.si(),
            buy.si().set(task_id="own"),
            job(1) | buy.si(),
            job(1) | job(2) | group(job(3), buy.si()),
            job(1).set(link=buy.si()),
            job(1).set(link_error=buy.si()),
        ):
            with TestCase().assertRaisesRegex(Error, "INVALID.*needs an id"):
                canvas.delay()
        job(9).delay()
    work(1)


def queued_link() -> None:
    with run:
        (job(1) | job(2)).delay()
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
        token = current().job("graph", "1").use(lambda token: token)
    with runs.work_of(token, "yield").entered():
        nodes.add_edge(START, "first").compile().invoke(MessagesState(messages=[]))


def retried_subgraph_asks() -> None:
    """A subgraph that fails once must ask and hear in a run just what it does outside, and make its order once."""
    from langchain_core.runnables import RunnableConfig
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, MessagesState, StateGraph
    from langgraph.types import Command, RetryPolicy, interrupt

    import rootfence.langgraph  # noqa: F401

    def questions(buy: Callable[[str], str], by_id: bool, is_nested: bool, fails: str) -> list[str]:
        asked: list[str] = []
        heard: list[str] = []
        failures = {fails}

        def reach(place: str) -> None:
            if asked and place in failures:
                failures.clear()
                raise ConnectionError(place)

        def ask(state: MessagesState) -> None:
            reach("before")
            heard.append("draft " + interrupt("draft"))
            buy(f"tea/{by_id} {is_nested} {fails}")
            reach("between")
            heard.append("pay " + interrupt("pay"))

        def tip(state: MessagesState) -> None:
            reach("later")
            heard.append("tip " + interrupt("tip"))

        nodes = StateGraph(MessagesState).add_sequence([ask, tip])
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
        if by_id:  # Without ids, LangGraph can give an earlier answer.
            TestCase().assertEqual([*dict.fromkeys(asked)], ["draft", "pay", "tip"])
            TestCase().assertEqual([*dict.fromkeys(heard)], ["draft yes", "pay no", "tip never"])
        return asked + heard

    for choices in itertools.product((True, False), (True, False), ("between", "later", "before")):
        plain = questions(str, *choices)
        with run:
            TestCase().assertEqual(questions(order, *choices), plain)


def answers_with_and_without_ids() -> None:
    """A subgraph fails once before a question. A run changes nothing, whichever answers have an id."""
    from langchain_core.runnables import RunnableConfig
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, MessagesState, StateGraph
    from langgraph.types import Command, RetryPolicy, interrupt

    import rootfence.langgraph  # noqa: F401

    def play(buy: Callable[[str], str], is_async: bool, is_nested: bool, fails: str, *by_id: bool) -> list[str]:
        asked: list[str] = []
        heard: list[str] = []
        failures = {fails}

        def ask(question: str) -> None:
            if question in asked and question in failures:
                failures.clear()
                raise ConnectionError(question)
            heard.append(f"{question}: {interrupt(question)}")

        def draft(state: MessagesState) -> None:
            ask("draft")

        def pay(state: MessagesState) -> None:
            ask("pay")
            buy(f"tea/{is_async} {is_nested} {fails} {by_id}")

        nodes = StateGraph(MessagesState).add_sequence([draft, pay])
        inner = nodes.add_edge(START, "draft").compile()
        if is_nested:
            inner = StateGraph(MessagesState).add_node("inner", inner).add_edge(START, "inner").compile()
        outer = StateGraph(MessagesState).add_node("shop", inner, retry_policy=RetryPolicy(0.01, jitter=False))
        graph = outer.add_edge(START, "shop").compile(InMemorySaver())
        config: RunnableConfig = {"configurable": {"thread_id": str((is_async, is_nested, fails, by_id))}}

        def invoke(given: Any) -> Any:
            return asyncio.run(graph.ainvoke(given, config)) if is_async else graph.invoke(given, config)

        state = invoke(MessagesState(messages=[]))
        for has_id in [*by_id, True, True, True]:
            if "__interrupt__" not in state:
                break
            (waiting,) = state["__interrupt__"]
            asked.append(waiting.value)
            answer = f"answer to {waiting.value}"
            state = invoke(Command(resume={waiting.id: answer} if has_id else answer))
        assert "__interrupt__" not in state
        if all(by_id):  # Without ids, LangGraph can give an earlier answer.
            TestCase().assertEqual([*dict.fromkeys(asked)], ["draft", "pay"])
            TestCase().assertEqual([*dict.fromkeys(heard)], ["draft: answer to draft", "pay: answer to pay"])
        return asked + heard

    both = (True, False)
    for choices in itertools.product(both, both, ("draft", "pay"), both, both, both):
        plain = play(str, *choices)
        with run:
            TestCase().assertEqual(play(order, *choices), plain)


globals()[sys.argv[1]]()
print("result: done")
