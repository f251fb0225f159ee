"""Gives each task of a graph names that survive a retry, a resumption, an edit of the state and a crash.

LangGraph has no hook at the start of a graph or a tool, so importing this wraps those methods. Outside a run or a job
they do as before.
"""

import dataclasses
import functools
import itertools
from collections import deque
from collections.abc import AsyncIterator, Callable, Generator, Iterator
from contextlib import AbstractContextManager, aclosing, contextmanager, suppress
from contextvars import ContextVar
from typing import Any, Literal

from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import var_child_runnable_config
from langchain_core.tools import BaseTool
from langgraph._internal._config import ensure_config, recast_checkpoint_ns
from langgraph._internal._constants import NULL_TASK_ID, RESUME
from langgraph.func import _TaskFunction
from langgraph.prebuilt import ToolNode
from langgraph.pregel import Pregel
from langgraph.pregel._loop import PregelLoop
from langgraph.types import Command, StateSnapshot

from ._ambient import current, entered_work, locators
from ._branch import MAX_HELD_BACK, Branch
from ._errors import Error
from ._langgraph_calls import Calls
from ._langgraph_history import first_ids, has_update, ids_of, ids_to_repeat, is_edit, next_step, position_of
from ._langgraph_marks import mark, mark_of
from ._langgraph_slots import MAX_GAP, Slot, Slots, snapshot
from ._langgraph_wrappers import Wrappers
from ._places import digest
from ._threads import in_thread
from ._work import Work

_Compiled = Pregel[Any, Any, Any, Any]
_Read = tuple[Literal["state", "tuple"], RunnableConfig]
_Reads = Generator[_Read, Any, None]
"""It yields what it needs from the checkpointer, so that it serves both `stream` and `astream`."""
MODEL_STEP = ("rootfence", "model")
_GRAPH = "__rootfence_graph"
_RESUME_MAP = "__pregel_resume_map"
_RESUMING = "__pregel_resuming"
_SAVER = "__pregel_checkpointer"
_SCRATCHPAD = "__pregel_scratchpad"
# What LangGraph stores for a task that has not ended.
_WAITING_CHANNELS = ("__error", "__interrupt", "__resume")
_tool_call: ContextVar[tuple["Task | None", str | None]] = ContextVar("rootfence_tool_call", default=(None, None))


class Task:
    """One attempt at a task. The `names` are those of the tasks that have started its graph, and then its own."""

    def __init__(self, graph: "Graph", namespace: str, names: list[str], earlier: "Task | None") -> None:
        self.graph = graph
        self.is_edited = False
        """Whether it has the names of a task that stood here before an edit of the state."""
        self.calls: list[str] = []
        """The ids of the calls that its ToolNodes were given."""
        self.place = [str(graph.thread), *names]
        self.has_steps = graph.is_saved and namespace.rpartition(":")[2] not in graph.old_tasks
        """Whether `current` gives it a step of its own, and one for each of its tool calls."""
        self.namespace = namespace
        self.slots: Slots = earlier.slots if earlier else Slots()
        self.first_slots: Slots = earlier.first_slots if earlier else Slots()
        """The slots of the task whose names it has, if that is another."""
        self.arrivals: Iterator[int] = earlier.arrivals if earlier else itertools.count()
        """The numbers that LangGraph would give to its graphs."""
        self.call_places = itertools.count()
        """It counts this attempt's calls of the functional API's tasks."""
        self.wrappers = Wrappers()
        self._counts: dict[tuple[str, ...], Iterator[int]] = {}
        self._steps: dict[tuple[str, ...], Work] = {}

    def step(self, owner: Work, *ids: str) -> Work:
        """Return the same step each time during this attempt."""
        return self._steps.get(ids) or self._steps.setdefault(ids, self.new_step(owner, *ids))

    def new_step(self, owner: Work, *ids: str) -> Work:
        step = owner.step(*self.place, *ids)
        step.is_edited |= self.is_edited
        step.scope = ids
        # In a new beginning a node has its carriers again, but a model makes other tool calls.
        is_node = not ids or ids[0] == "rootfence"
        # A new beginning is meant to ask the model again, so the model's own requests are no actions.
        slots = [] if ids == MODEL_STEP else self.graph.slots

        def on_use(what: str) -> None:
            for slot in slots if what == "write" or not is_node else ():
                slot.has_acted = True

        step.places.on_use = on_use
        return step

    def tool_call(self, agent: Work, id: str) -> Work:
        """Return a new step for a tool call. If middleware retries the call, its graphs are counted from the start."""
        for scope in list(self._counts):
            if scope[:1] == (id,):
                self._counts.pop(scope, None)
        return self.new_step(self.graph.for_tool_calls(agent), id)

    def name_graph(self, caller: Work, *kind: str) -> tuple[str, list[str]]:
        """Return what tells its next graph from its others, and that graph's names if it has no checkpoints.

        Hooks, delegates and parallel tool calls may race or be skipped, so each counts its own graphs.
        """
        task, call = _tool_call.get()
        if task is self and len(self.calls) > 1 and call in self.calls:
            kind = (*kind, f"call {self.calls.index(call)}")
        scope = kind if caller is self.graph.caller else (*caller.scope, *kind)
        count = next(self._counts.setdefault(scope, itertools.count()))
        return digest(*scope, count), _numbered([*self.place[1:], *kind], count)


class Graph:
    """One invocation of a graph."""

    def __init__(self, caller: Work, compiled: _Compiled, input: object, given: RunnableConfig | None) -> None:
        config = ensure_config(compiled.config, given)
        settings, parent, own = config["configurable"], _task_of(config), compiled.checkpointer
        self._owner, names = parent.name_graph(caller) if parent else ("", [])
        self._parent, self._arrival = parent, next(parent.arrivals) if parent else 0
        self._given, self._input = input, snapshot(input) if parent else None
        self.slot: Slot | None = None
        # The agents that have answered under the outermost graph, oldest first.
        self._answered: deque[Branch] = parent.graph._answered if parent else deque()
        self.caller = caller
        self.thread = settings.get("thread_id")
        self.has_turns = not parent or own is True
        """Whether a later invocation may go on with its thread, and so with its carrier."""
        self.reader = compiled.copy({"checkpointer": None}) if own is True else compiled
        """It reads the very namespace that it is given. A graph with turns would drop a slot's number."""
        self.saver: Any = None if own is False else settings.get(_SAVER, own)
        self.is_saved = self.saver not in (None, True)
        # A call's own `configurable` replaces its task's, and LangGraph then takes the graph for no subgraph.
        starter = parent or (None if self.is_saved else _task_of(var_child_runnable_config.get()))
        if starter and not parent:
            names = starter.name_graph(caller, "detached")[1]
        elif not starter:
            names = _outside_place()[1:]
        self._is_edited = bool(starter and starter.is_edited)
        self.slots: list[Slot] = [*starter.graph.slots] if starter else []
        """Those of the graphs above it, and then its own."""
        # The place of the nearest task above it that has a checkpoint, which is where a retry may resume.
        self._saved_at: list[str] = []
        if starter:
            self._saved_at = starter.place if starter.graph.is_saved else starter.graph._saved_at
        # If its tasks have new ids in each attempt, the names that stand for its namespace.
        self._prefix = None if self.is_saved else names
        # Which of its caller's graphs it is, if no task or checkpoint tells.
        self._ordinal = 0 if starter or self.is_saved else caller.places.count("graph")
        # By position, the id of the first task that stood there.
        self._first_ids: dict[str, str] = {}
        # The ids of the waiting tasks whose state a Command has updated. That makes no checkpoint.
        self._updated: set[str] = set()
        self._to_repeat: dict[str, deque[str]] = {}
        self._tasks: dict[tuple[str, int], Task] = {}
        self._latest: dict[str, Task] = {}
        self.calls = Calls()
        self.old_tasks: set[str] = set()
        """Those that waited in a checkpoint of 0.6.0. Without a wrapper they had their caller's keys, and keep them."""

        # Under a task of a graph that began outside the run, the thread's state is that graph's.
        self._is_readable = self.is_saved and self.thread is not None and bool(parent or _SCRATCHPAD not in settings)
        self.end = self._at("") if self._is_readable and not parent else None
        """The state that says, after the invocation, whether the thread can go on."""

        # A task's id comes from its checkpoint. If a crash lost that, the task would run again with other keys.
        settings = settings | {_GRAPH: self, "__pregel_durability": "sync" if self.is_saved else "async"}
        if self.is_saved and self.thread == 0:
            # LangGraph would save this one id as a number, and then look for its state under a string.
            settings["thread_id"] = str(self.thread)
        if parent:
            settings[_SCRATCHPAD] = dataclasses.replace(settings[_SCRATCHPAD], subgraph_counter=self._number)
        self.config: RunnableConfig = {**(given or {}), "configurable": settings}

    def options(self, given: dict[str, Any]) -> dict[str, Any]:
        overruled = ("durability", "checkpoint_during") if self.is_saved else ()
        return {name: value for name, value in given.items() if name not in overruled}

    def prepare(self) -> _Reads:
        """Find the graph's checkpoints and names, before it begins."""
        settings, namespace = self.config["configurable"], ""
        if not self._is_readable:
            return
        if self._parent:
            above = recast_checkpoint_ns(self._parent.namespace) if self.has_turns else self._parent.namespace
            yield from self._take_slot(self._parent, above, settings)
            namespace = "|".join(_numbered([above], self._number()))
        if self._prefix is None:
            checkpoint = settings.get("checkpoint_id") or settings.get("checkpoint_map", {}).get(namespace)
            yield from self._read_edits(self._at(namespace, checkpoint))
        else:
            self._first_ids = first_ids((yield from self._history(self._prefix)))

    def _number(self) -> int:
        return self.slot.number if self.slot else self._arrival

    def _take_slot(self, task: Task, above: str, settings: dict[str, Any]) -> _Reads:
        turn = digest(*task.place) if self.has_turns else ""
        self._owner = turn + self._owner
        yield from self._load(task.slots, [above], MAX_GAP if settings.get(_RESUMING) else 0, turn)
        # A graph with turns finds those of earlier tasks by LangGraph's own number.
        lowest = self._arrival if self.has_turns else 0
        slot, is_retried = task.slots.take(self._owner, self._arrival, lowest, self._input)
        if is_retried:
            settings[_RESUMING] = True
            # Its tasks have saved the answers that they took. If those came again, the next questions would get them.
            settings[_RESUME_MAP] = {}
            settings[_SCRATCHPAD] = dataclasses.replace(settings[_SCRATCHPAD], get_null_resume=lambda _=False: None)
        self.slot = slot
        self.slots.append(slot)
        self._is_edited |= slot.first != slot.number
        names = task.place[1:]
        if self.has_turns:
            slot.has_acted = True
        elif "|".join(names) != task.namespace:
            yield from self._load(task.first_slots, names, MAX_GAP)
            first = task.first_slots.find(self._owner, self._arrival)
            self._prefix = _numbered(names, first.first) if first else [*names, f"graph {self._owner}"]
        elif slot.first != slot.number:
            self._prefix = _numbered(names, slot.first)
        elif retry := task.slots.retry_of(slot):
            own = yield from self._history(_numbered(names, slot.number))
            self._to_repeat = ids_to_repeat(own, (yield from self._history(_numbered(names, retry.number))))

    def _load(self, slots: Slots, names: list[str], gap: int, turn: str = "") -> _Reads:
        for number in slots.unread(self._arrival, gap):
            if saved := (yield "tuple", self._at("|".join(_numbered(names, number)))):
                slots.load(number, saved.checkpoint, turn)

    def _read_edits(self, latest: RunnableConfig) -> _Reads:
        """An edit makes a checkpoint, in which the waiting tasks have new ids and a later step."""
        state = yield "state", latest
        if state.tasks and (saved := (yield "tuple", latest)):
            if not mark_of(saved.checkpoint, "graph"):
                self.old_tasks = {task.id for task in state.tasks}
            if has_update(self._given, saved):
                self._updated = {task.id for task in state.tasks}
        step = next_step(state)
        waiting = ids_of(state, step)
        while (earlier := self._before(state)) and is_edit(state):
            state, saved = (yield "state", earlier), (yield "tuple", earlier)
            # A task that has only been given a resume value has a result too, so only its stored writes tell.
            writes = (saved.pending_writes if saved else None) or []
            ended = {task for task, channel, _ in writes if not channel.startswith(_WAITING_CHANNELS)}
            if all(task.id in ended for task in state.tasks):
                # That step was over, so the tasks of a fork or of a loop's next round are other tasks.
                return
            waiting = {position: id for position, id in ids_of(state, step).items() if position in waiting}
            self._first_ids |= waiting

    def _history(self, names: list[str]) -> Generator[_Read, Any, list[StateSnapshot]]:
        states = [(yield "state", self._at("|".join(names)))]
        while earlier := self._before(states[-1]):
            states.append((yield "state", earlier))
        return states[::-1]

    def _before(self, state: StateSnapshot) -> RunnableConfig | None:
        earlier = state.parent_config["configurable"] if state.parent_config else None
        return self._at(earlier["checkpoint_ns"], earlier["checkpoint_id"]) if earlier else None

    def finish_later(self, agent: Branch) -> None:
        """A task's retry starts the agent again with this carrier, so no seal may take it yet."""
        self._answered.append(agent)
        self._finish_agents(MAX_HELD_BACK)

    def close(self, *, has_failed: bool) -> None:
        if not self._parent:
            self._finish_agents(0)
        elif self.slot:
            self.slot.state = "failed" if has_failed else "ended"

    def _finish_agents(self, leave: int) -> None:
        while len(self._answered) > leave:
            if (agent := self._answered.popleft()).between_turns:
                agent.finish()

    def set_resumable(self, resumable: bool) -> None:
        """A run is not finished while its thread can go on later. A job never comes back."""
        branch = self.caller.branch
        if self.end and not branch.tree.is_job:
            (branch.resumable.add if resumable else branch.resumable.discard)(str(self.thread))

    def for_tool_calls(self, owner: Work) -> Work:
        """Return the work whose steps are tool calls. Without checkpoints, a retry asks the model anew."""
        return owner if self.is_saved else owner.unsaved(*self._saved_at)

    def task(self, config: RunnableConfig) -> Task:
        settings, metadata = config["configurable"], config["metadata"]
        namespace = settings["checkpoint_ns"]
        attempt = namespace, settings["__pregel_runtime"].execution_info.node_attempt
        if known := self._tasks.get(attempt):
            return known
        task = self._latest[namespace] = self._tasks.setdefault(attempt, self._begin(settings, metadata))
        return task

    def _begin(self, settings: dict[str, Any], metadata: dict[str, Any]) -> Task:
        namespace = settings["checkpoint_ns"]
        earlier = self._latest.get(namespace)
        if "langgraph_path" not in metadata:
            # A call's own metadata has replaced the task's, and the caller's config may still have that.
            metadata = (var_child_runnable_config.get() or {}).get("metadata", {})
        is_own = metadata.get("langgraph_checkpoint_ns") == namespace
        first, path = self.calls.first(settings, metadata) if is_own else (namespace, ())
        *prefix, name = first.split("|")
        if self.has_turns and self.slot and self.slot.number != self.slot.first:
            # It has begun anew, under a namespace of LangGraph's making, and its agent must keep its carrier.
            prefix = _numbered(prefix[:-1], self.slot.first)
        if not is_own:
            return Task(self, namespace, [*prefix, name], earlier)
        node = metadata["langgraph_node"]
        position = position_of(metadata["langgraph_step"], node, path)
        if not earlier and (ids := self._to_repeat.get(position_of(0, node, path))):
            self._first_ids[position] = ids.popleft()
        if self._prefix is not None:
            prefix, name = self._prefix, f"{node}:{self._ordinal} {position}"
        if position in self._first_ids:
            name = f"{node}:{self._first_ids[position]}"
        task = Task(self, namespace, [*prefix, name], earlier)
        task.is_edited = (
            self._is_edited
            or first != namespace
            or namespace.rpartition(":")[2] in self._updated
            or (self._prefix is None and not namespace.endswith(name))
        )
        return task

    def _at(self, namespace: str, checkpoint: str | None = None) -> RunnableConfig:
        exact = {"checkpoint_id": checkpoint} if checkpoint else {}
        thread = str(self.thread)
        return {"configurable": {"thread_id": thread, "checkpoint_ns": namespace, _SAVER: self.saver, **exact}}


def running_task() -> tuple[Work, Task]:
    """Return the work that was last entered, and the task that called this code."""
    work = entered_work() or current()
    if task := _task_of(var_child_runnable_config.get()):
        return work, task
    raise Error("INVALID", "no graph is under way here; give this to a graph, and invoke that inside a run")


def node_step(node: Callable[..., object]) -> AbstractContextManager[object]:
    """Return a block that runs the node in a new step of the task that called this code."""
    work = entered_work() or current()
    if not _task_of(var_child_runnable_config.get()) and (place := _outside_place()):
        return work.step(*place).entered()
    task = running_task()[1]
    return task.wrappers.running(task.new_step(work), node)


def _outside_place() -> list[str]:
    """Return the thread and the names of a running task whose graph began outside the run, if there is one."""
    settings = (var_child_runnable_config.get() or {}).get("configurable", {})
    namespace = settings.get("checkpoint_ns")
    return [str(settings.get("thread_id")), *namespace.split("|")] if namespace else []


def _task_of(config: RunnableConfig | None) -> Task | None:
    settings = config.get("configurable", {}) if config else {}
    # A node may pass its settings on without LangGraph's own.
    graph: Graph | None = settings.get(_GRAPH) if settings.keys() >= {"checkpoint_ns", _SCRATCHPAD} else None
    return graph.task(config) if graph and config else None


def _locate(work: Work) -> Work:
    task = _task_of(var_child_runnable_config.get())
    if not task or not task.has_steps or task.graph.caller is not work:
        return work
    callers_task, call = _tool_call.get()
    if callers_task is not task or call is None:
        # A conditional edge runs in its node's task, and must not get the keys of that node's wrapper.
        step = task.step(work, "rootfence", "unwrapped")
    else:
        step = task.step(task.graph.for_tool_calls(work), call)
    # A retried node may ask its model again, so a call's place stands for it, and not its id.
    step.scope = ()
    return step


def _numbered(names: list[str], number: int) -> list[str]:
    return [*names, str(number)] if number else names


_plain: dict[str, Any] = {
    "stream": Pregel.stream,
    "astream": Pregel.astream,
    "_first": PregelLoop._first,
    "run": BaseTool.run,
    "arun": BaseTool.arun,
    "_parse_input": ToolNode._parse_input,
    "__call__": _TaskFunction.__call__,
}


def _stream(self: _Compiled, input: object, config: RunnableConfig | None = None, **options: Any) -> Iterator[object]:
    if not (caller := entered_work()):
        yield from _plain["stream"](self, input, config, **options)
        return
    graph = Graph(caller, self, input, config)
    reads = graph.prepare()
    with suppress(StopIteration):
        what, at = next(reads)
        while True:
            what, at = reads.send(graph.reader.get_state(at) if what == "state" else graph.saver.get_tuple(at))
    graph.set_resumable(True)
    try:
        yield from _plain["stream"](self, input, graph.config, **graph.options(options))
    except Exception:
        graph.close(has_failed=True)
        raise
    graph.close(has_failed=False)
    if graph.end:
        graph.set_resumable(bool(self.get_state(graph.end).tasks))


async def _astream(
    self: _Compiled, input: object, config: RunnableConfig | None = None, **options: Any
) -> AsyncIterator[object]:
    caller = entered_work()
    if graph := caller and Graph(caller, self, input, config):
        reads = graph.prepare()
        with suppress(StopIteration):
            what, at = next(reads)
            while True:
                read = graph.reader.aget_state if what == "state" else graph.saver.aget_tuple
                what, at = reads.send(await read(at))
        graph.set_resumable(True)
        config, options = graph.config, graph.options(options)
    try:
        async with aclosing(_plain["astream"](self, input, config, **options)) as chunks:
            async for chunk in chunks:
                yield chunk
    except Exception:
        if graph:
            await in_thread(functools.partial(graph.close, has_failed=True))
        raise
    if graph:
        await in_thread(functools.partial(graph.close, has_failed=False))
    if graph and graph.end:
        graph.set_resumable(bool((await self.aget_state(graph.end)).tasks))


def _first(self: PregelLoop, **options: Any) -> Any:
    if graph := self.config.get("configurable", {}).get(_GRAPH):
        mark(self.checkpoint, "graph", *((graph.slot.owner, graph.slot.first) if graph.slot else ("top", 0)))
        if isinstance(self.input, Command) and self.input.resume is not None:
            # LangGraph leaves an earlier answer without an id stored, and would give it to the next question.
            writes = self.checkpoint_pending_writes
            self.checkpoint_pending_writes = [write for write in writes if write[:2] != (NULL_TASK_ID, RESUME)]
    return _plain["_first"](self, **options)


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


def _parse_input(self: ToolNode, *args: Any, **options: Any) -> Any:
    parsed = _plain["_parse_input"](self, *args, **options)
    if task := _task_of(var_child_runnable_config.get()):
        task.calls += [call["id"] for call in parsed[0]]
    return parsed


def _call(self: object, /, *args: Any, **options: Any) -> Any:
    if task := _task_of(var_child_runnable_config.get()):
        task.graph.calls.note(task.namespace, next(task.call_places))
    return _plain["__call__"](self, *args, **options)


locators.append(_locate)
for _owner, _name, _wrapper in (
    (Pregel, "stream", _stream),
    (Pregel, "astream", _astream),
    (PregelLoop, "_first", _first),
    (BaseTool, "run", _run),
    (BaseTool, "arun", _arun),
    (ToolNode, "_parse_input", _parse_input),
    (_TaskFunction, "__call__", _call),
):
    setattr(_owner, _name, functools.wraps(_plain[_name])(_wrapper))
