"""Reads whether a graph's thread can go on, since a run that is finished while its thread waits could be sealed."""

import functools
from collections.abc import AsyncIterator, Iterator
from contextlib import aclosing
from dataclasses import dataclass
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph._internal._config import ensure_config
from langgraph.checkpoint.base import BaseCheckpointSaver, CheckpointTuple
from langgraph.pregel import Pregel

from ._ambient import entered_work
from ._branch import Branch
from ._errors import Error

_Compiled = Pregel[Any, Any, Any, Any]
_SAVER = "__pregel_checkpointer"
# For stored data: the adapter of 0.7.0 listed a node with this prefix in each checkpoint.
_OLD_MARK = "__rootfence_graph_"
_plain_stream: Any = Pregel.stream
_plain_astream: Any = Pregel.astream


@dataclass
class _Thread:
    branch: Branch
    saver: BaseCheckpointSaver[Any]
    id: Any

    @property
    def latest(self) -> RunnableConfig:
        return {"configurable": {"thread_id": str(self.id), "checkpoint_ns": "", _SAVER: self.saver}}

    def begin(self, saved: CheckpointTuple | None) -> None:
        if saved and any(node.startswith(_OLD_MARK) for node in saved.checkpoint["versions_seen"]):
            raise Error(
                "INVALID",
                "this thread has run with the adapter of 0.7.0, whose agents had other carriers and keys; "
                "finish its work with that release, and then copy its values to a new thread",
            )
        self.set_waiting(True)

    def set_waiting(self, waits: bool) -> None:
        self.branch.set_waiting(f"thread {self.id}", waits)


def _thread_of(graph: _Compiled, config: RunnableConfig | None) -> _Thread | None:
    """A subgraph has none, since the thread's state is its parent's."""
    if not (work := entered_work()):
        return None
    work.keep_worker()
    settings = ensure_config(graph.config, config)["configurable"]
    saver = graph.checkpointer is not False and settings.get(_SAVER, graph.checkpointer)
    if not isinstance(saver, BaseCheckpointSaver) or "__pregel_scratchpad" in settings:
        return None
    return None if settings.get("thread_id") is None else _Thread(work.branch, saver, settings["thread_id"])


def _stream(self: _Compiled, input: object, config: RunnableConfig | None = None, **options: Any) -> Iterator[object]:
    if thread := _thread_of(self, config):
        thread.begin(thread.saver.get_tuple(thread.latest))
    yield from _plain_stream(self, input, config, **options)
    if thread:
        thread.set_waiting(bool(self.get_state(thread.latest).tasks))


async def _astream(
    self: _Compiled, input: object, config: RunnableConfig | None = None, **options: Any
) -> AsyncIterator[object]:
    if thread := _thread_of(self, config):
        thread.begin(await thread.saver.aget_tuple(thread.latest))
    async with aclosing(_plain_astream(self, input, config, **options)) as chunks:
        async for chunk in chunks:
            yield chunk
    if thread:
        thread.set_waiting(bool((await self.aget_state(thread.latest)).tasks))


def watch_threads() -> None:
    """LangGraph has no hook at a graph's start, so this wraps two methods. It passes on all that they are given."""
    for name, plain, wrapper in (("stream", _plain_stream, _stream), ("astream", _plain_astream, _astream)):
        setattr(Pregel, name, functools.wraps(plain)(wrapper))
