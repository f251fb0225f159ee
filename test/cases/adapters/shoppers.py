"""The Python drivers of shopping.py. They do what those of shoppers.mjs do."""

import pickle
import threading
from pathlib import Path

from shared import *

ROOTS = env["ROOTS"].split(",")
failing = set()


def in_run(root):
    return runs.run(env[root], "run", services=["orders"])


def order_and_tell(item):
    answer = order(item)
    with build_opener(ProxyHandler({})).open(env["TEST"] + "/orders", f"after {item}".encode()) as told:
        if told.read() == b"fail":
            failing.add(item.split()[0])
    return answer


def fail_if_told(root):
    if root in failing:
        failing.remove(root)
        raise ConnectionError("a passing fault")


def ended(root, error=None):
    report(f"ended {root} {'well' if not error else 'REVOKED' if 'REVOKED' in str(error) else 'badly'}")


def langgraph():
    from langchain.agents import create_agent
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, MessagesState, StateGraph
    from langgraph.types import Command, RetryPolicy, interrupt
    from rootfence.langgraph import fenced, fenced_node

    class Saver(InMemorySaver):
        def __init__(self, root):
            super().__init__()
            self.file, self.lock = Path(f"{root}.state"), threading.Lock()
            self.changes = pickle.loads(self.file.read_bytes()) if self.file.exists() else []
            for change in self.changes:
                method, args = pickle.loads(change)
                getattr(InMemorySaver, method)(self, *args)

        def keep(self, method, config, *args):
            place = {name: config["configurable"].get(name) for name in ("thread_id", "checkpoint_ns", "checkpoint_id")}
            with self.lock:
                self.changes.append(pickle.dumps((method, ({"configurable": place}, *args))))
                self.file.with_suffix(".new").write_bytes(pickle.dumps(self.changes))
                self.file.with_suffix(".new").rename(self.file)
                return getattr(InMemorySaver, method)(self, config, *args)

        def put(self, *args):
            return self.keep("put", *args)

        def put_writes(self, config, writes, task_id, task_path=""):
            self.keep("put_writes", config, list(writes), task_id, task_path)

    def shop(root):
        def script(results):
            fail_if_told(root)
            return [("buy", f"{root} {results}")] if results < 3 else []

        def buy(item: str) -> str:
            "Order an item."
            return interrupt(order_and_tell(item))

        def close(state):
            with current().delegate("clerk"):
                buy(f"{root} 3")
            fail_if_told(root)

        retry = RetryPolicy(initial_interval=0.001, jitter=False)
        buyer = create_agent(scripted(script), [buy], middleware=fenced("buyer"))
        graph = StateGraph(MessagesState).add_node("buyer", buyer, retry_policy=retry)
        graph.add_node("close", fenced_node(close), retry_policy=retry)
        graph = graph.add_edge(START, "buyer").add_edge("buyer", "close").compile(Saver(root))
        config, options = {"configurable": {"thread_id": "1"}}, {"durability": "sync"} if env["OLD"] else {}
        try:
            while (state := graph.get_state(config)).tasks or not state.created_at:
                waits = any(task.interrupts for task in state.tasks)
                if waits and state.tasks[0].name == "close":
                    graph.update_state(config, {"messages": "a new address"})
                start = {"messages": "shop"} if not state.created_at else Command(resume="bought") if waits else None
                with in_run(root):
                    graph.invoke(start, config, **options)
        except Exception as error:
            ended(root, error)
            raise
        ended(root)

    threads = [threading.Thread(target=shop, args=(root,)) for root in ROOTS]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def celery():
    from celery import signals

    app, _ = celery_app()

    @app.task(name="shop", autoretry_for=(ConnectionError,), max_retries=9, default_retry_delay=0)
    def shop(root, name, items):
        with current().delegate(name):
            for item in items:
                order_and_tell(f"{root} {item}")
                fail_if_told(root)

    @app.task(name="end")
    def end(root):
        ended(root)

    signals.task_failure.connect(lambda args, exception, **_: ended(args[0], exception), weak=False)
    app.conf.task_default_queue = ROOTS[0]
    for root in ROOTS:
        with in_run(root):
            enqueue(shop.si(root, "buyer", [0, 1, 2]) | shop.si(root, "clerk", [3]) | end.si(root))
    app.worker_main(["worker", "-Pthreads", "-c2", "--without-mingle", "--without-gossip", "--hostname=w@localhost"])


{"langgraph": langgraph, "celery": celery}[sys.argv[1]]()
