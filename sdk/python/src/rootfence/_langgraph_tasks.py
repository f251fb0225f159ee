"""Gives each task of a graph names that survive a retry, a resumption, an edit of the state and a crash.

LangGraph has no hook at the start of a graph or a tool, so importing this wraps those methods. Outside a run or a job
they do as before.
"""

import dataclasses
import functools
import itertools
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import aclosing, contextmanager
from contextvars import ContextVar
from json import dumps
from typing import Any

from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import var_child_runnable_config
from langchain_core.tools import BaseTool
from langgraph._internal._config import ensure_config
from langgraph.pregel import Pregel
from langgraph.types import StateSnapshot

from ._ambient import current, entered_work, locators
from ._errors import Error
from ._work import Work

_Compiled = Pregel[Any, Any, Any, Any]
_GRAPH = "__rootfence_graph"
_SAVER = "__pregel_checkpointer"
_SCRATCHPAD = "__pregel_scratchpad"
_tool_call: ContextVar[tuple["Task | None", str | None]] = ContextVar("rootfence_tool_call", default=(None, None))


class Task:
    """One attempt at a task. The `names` are those of the tasks that have started its graph, and then its own."""

    def __init__(self, graph: "Graph", namespace: str, names: list[str]) -> None:
        self.graph = graph
        self.place = [str(graph.thread), *names]
        self.has_steps = graph.is_saved
        """Whether `current` gives it a step of its own, and one for each of its tool calls."""
        self._namespace = namespace
        self._started = itertools.count()
        self._named = itertools.count()
        self._steps: dict[tuple[str, ...], Work] = {}

    def step(self, owner: Work, *ids: str) -> Work:
        """Return the same step each time during this attempt."""
        return self._steps.get(ids) or self._steps.setdefault(ids, owner.step(*self.place, *ids))

    def begin_tool_call(self) -> None:
        """The graphs of a tool call that middleware retries must get their first names."""
        self._named = itertools.count()

    def start_graph(self) -> tuple[int, str, list[str]]:
        """Return the number and the namespace that LangGraph is to give the task's next graph, and its names."""
        number = next(self._started)
        return number, "|".join(_numbered([self._namespace], number)), _numbered(self.place[1:], next(self._named))


class Graph:
    """One invocation of a graph."""

    def __init__(self, caller: Work, compiled: _Compiled, given: RunnableConfig | None) -> None:
        config = ensure_config(compiled.config, given)
        settings, parent, own = config["configurable"], _task_of(config), compiled.checkpointer
        number, self._namespace, names = parent.start_graph() if parent else (0, "", [])
        self.caller = caller
        self.thread = settings.get("thread_id")
        self.has_turns = not parent or own is True
        """Whether a later invocation may go on with its thread, and so with its carrier."""
        self._saver = None if own is False else settings.get(_SAVER, own)
        self.is_saved = self._saver not in (None, True)
        is_anew = not self.is_saved or (not self.has_turns and "|".join(names) != self._namespace)
        # If its tasks have new ids in each attempt, the names that stand for its namespace.
        self._prefix = names if is_anew else None
        # Which of its caller's graphs it is, if no task or checkpoint tells.
        self._ordinal = 0 if parent or self.is_saved else caller.places.count("graph")
        # By position, the id of the first task that stood there.
        self._first_ids: dict[str, str] = {}
        self._tasks: dict[tuple[str, int], Task] = {}

        is_readable = self.is_saved and self.thread is not None
        checkpoint = settings.get("checkpoint_id") or settings.get("checkpoint_map", {}).get(self._namespace)
        latest = self._at("|".join(names)) if is_anew else self._at(self._namespace, checkpoint)
        self.unread = latest if is_readable else None
        """The next state to give to `read`, before the graph begins."""
        self._edited: tuple[int, set[str]] | None = None
        self.end = self._at("") if is_readable and not parent else None
        """The state that says, after the invocation, whether the thread can go on."""

        # A task's id comes from its checkpoint. If a crash lost that, the task would run again with other keys.
        settings = settings | {_GRAPH: self, "__pregel_durability": "sync" if self.is_saved else "async"}
        if parent:
            # LangGraph goes on counting in a task's retry, whose subgraphs would miss their checkpoints and begin anew.
            settings[_SCRATCHPAD] = dataclasses.replace(settings[_SCRATCHPAD], subgraph_counter=lambda: number)
        self.config: RunnableConfig = {**(given or {}), "configurable": settings}

    def options(self, given: dict[str, Any]) -> dict[str, Any]:
        overruled = ("durability", "checkpoint_during") if self.is_saved else ()
        return {name: value for name, value in given.items() if name not in overruled}

    def read(self, state: StateSnapshot) -> None:
        """Learn the ids of the graph's first attempt, or those that its waiting tasks had before the state's edits."""
        metadata = state.metadata or {}
        step = metadata.get("step", 0) + 1
        if self._prefix is not None:
            self._first_ids |= _ids_of(state, step)
        else:
            # An edit makes a checkpoint, in which the waiting tasks have new ids and a later step.
            step, waiting = self._edited or (step, set(_ids_of(state, step)))
            ids = {position: id for position, id in _ids_of(state, step).items() if position in waiting}
            self._first_ids |= ids
            self._edited = step, set(ids)
        self.unread = None
        if state.parent_config and (self._prefix is not None or metadata.get("source") in ("update", "fork")):
            earlier = state.parent_config["configurable"]
            self.unread = self._at(earlier["checkpoint_ns"], earlier["checkpoint_id"])

    def set_resumable(self, resumable: bool) -> None:
        """A run is not finished while its thread can go on later. A job never comes back."""
        branch = self.caller.branch
        if self.end and not branch.tree.is_job:
            (branch.resumable.add if resumable else branch.resumable.discard)(str(self.thread))

    def for_tool_calls(self, owner: Work) -> Work:
        """Return the work whose steps are tool calls. Without checkpoints, a retry asks the model anew."""
        return owner if self.is_saved else owner.unsaved()

    def task(self, config: RunnableConfig) -> Task:
        settings, metadata = config["configurable"], config["metadata"]
        namespace = settings["checkpoint_ns"]
        attempt = namespace, settings["__pregel_runtime"].execution_info.node_attempt
        if known := self._tasks.get(attempt):
            return known
        *prefix, name = namespace.split("|")
        if "langgraph_path" not in metadata:
            # A call's own metadata has replaced the task's, and the caller's config may still have that.
            metadata = (var_child_runnable_config.get() or {}).get("metadata", {})
        if metadata.get("langgraph_checkpoint_ns") != namespace:
            return self._tasks.setdefault(attempt, Task(self, namespace, [*prefix, name]))
        node = metadata["langgraph_node"]
        position = _position(metadata["langgraph_step"], node, metadata["langgraph_path"])
        if self._prefix is not None:
            prefix, name = self._prefix, f"{node}:{self._ordinal} {position}"
        if position in self._first_ids:
            name = f"{node}:{self._first_ids[position]}"
        return self._tasks.setdefault(attempt, Task(self, namespace, [*prefix, name]))

    def _at(self, namespace: str, checkpoint: str | None = None) -> RunnableConfig:
        exact = {"checkpoint_id": checkpoint} if checkpoint else {}
        return {"configurable": {"thread_id": self.thread, "checkpoint_ns": namespace, _SAVER: self._saver, **exact}}


def running_task() -> tuple[Work, Task]:
    """Return the work that was last entered, and the task that called this code."""
    work = entered_work() or current()
    if task := _task_of(var_child_runnable_config.get()):
        return work, task
    raise Error("INVALID", "no graph is under way here; give this to a graph, and invoke that inside a run")


def _task_of(config: RunnableConfig | None) -> Task | None:
    graph: Graph | None = config.get("configurable", {}).get(_GRAPH) if config else None
    return graph.task(config) if graph and config else None


def _locate(work: Work) -> Work:
    task = _task_of(var_child_runnable_config.get())
    if not task or not task.has_steps or task.graph.caller is not work:
        return work
    callers_task, call = _tool_call.get()
    if callers_task is not task or call is None:
        return task.step(work)
    return task.step(task.graph.for_tool_calls(work), call)


def _numbered(names: list[str], number: int) -> list[str]:
    return [*names, str(number)] if number else names


def _ids_of(state: StateSnapshot, step: int) -> dict[str, str]:
    return {_position(step, task.name, task.path): task.id for task in state.tasks}


def _position(step: int, node: str, path: Sequence[object]) -> str:
    return dumps([step, node, *(part for part in path if not isinstance(part, bool))])


_plain: dict[str, Any] = {
    "stream": Pregel.stream,
    "astream": Pregel.astream,
    "run": BaseTool.run,
    "arun": BaseTool.arun,
}


def _stream(self: _Compiled, input: object, config: RunnableConfig | None = None, **options: Any) -> Iterator[object]:
    if not (caller := entered_work()):
        yield from _plain["stream"](self, input, config, **options)
        return
    graph = Graph(caller, self, config)
    while graph.unread:
        graph.read(self.get_state(graph.unread))
    graph.set_resumable(True)
    yield from _plain["stream"](self, input, graph.config, **graph.options(options))
    if graph.end:
        graph.set_resumable(bool(self.get_state(graph.end).tasks))


async def _astream(
    self: _Compiled, input: object, config: RunnableConfig | None = None, **options: Any
) -> AsyncIterator[object]:
    caller = entered_work()
    if graph := caller and Graph(caller, self, config):
        while graph.unread:
            graph.read(await self.aget_state(graph.unread))
        graph.set_resumable(True)
        config, options = graph.config, graph.options(options)
    async with aclosing(_plain["astream"](self, input, config, **options)) as chunks:
        async for chunk in chunks:
            yield chunk
    if graph and graph.end:
        graph.set_resumable(bool((await self.aget_state(graph.end)).tasks))


@contextmanager
def _in_tool_call(call: str | None) -> Iterator[None]:
    """A tool that another tool invokes, with no id, belongs to that tool's call."""
    outer = _tool_call.set(_tool_call.get() if call is None else (_task_of(var_child_runnable_config.get()), call))
    try:
        yield
    finally:
        _tool_call.reset(outer)


def _run(self: BaseTool, *args: Any, **options: Any) -> Any:
    with _in_tool_call(options.get("tool_call_id")):
        return _plain["run"](self, *args, **options)


async def _arun(self: BaseTool, *args: Any, **options: Any) -> Any:
    with _in_tool_call(options.get("tool_call_id")):
        return await _plain["arun"](self, *args, **options)


locators.append(_locate)
for _owner, _name, _wrapper in (
    (Pregel, "stream", _stream),
    (Pregel, "astream", _astream),
    (BaseTool, "run", _run),
    (BaseTool, "arun", _arun),
):
    setattr(_owner, _name, functools.wraps(_plain[_name])(_wrapper))
