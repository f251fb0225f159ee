"""The adapter for LangGraph. Names and keys come from the ids of its tasks, which a resumed thread has again."""

import functools
import inspect
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar, cast

from langchain.agents.middleware import AgentMiddleware, ModelRequest, ModelResponse
from langchain_core.messages import ToolMessage
from langgraph.config import get_config
from langgraph.prebuilt.tool_node import ToolCallRequest
from langgraph.types import Command

from ._errors import Error
from ._threads import in_thread
from ._work import Work, current

__all__ = ["fenced", "fenced_node"]

Node = TypeVar("Node", bound=Callable[..., Any])
_Middleware = AgentMiddleware[Any, Any, Any]
_ToolResult = ToolMessage | Command[Any]


def fenced(name: str, others: Sequence[_Middleware] = ()) -> list[_Middleware]:
    """Return the middleware of an agent that gets a carrier each time it is started.

    The `others` come first, so that a tool call which they retry gets the same keys.
    """
    return [*others, _Rootfence(name)]


def fenced_node(node: Node) -> Node:
    """Give each task of a graph's node keys of its own, which stay the same when the task is retried or resumed."""

    def call(*args: Any, **kwargs: Any) -> Any:
        with current().step(*_place()).entered():
            return node(*args, **kwargs)

    async def acall(*args: Any, **kwargs: Any) -> Any:
        with current().step(*_place()).entered():
            return await node(*args, **kwargs)

    is_async = inspect.iscoroutinefunction(node) or inspect.iscoroutinefunction(type(node).__call__)
    return cast(Node, functools.wraps(node)(acall if is_async else call))


class _Rootfence(_Middleware):
    def __init__(self, name: str) -> None:
        self._name = name

    def wrap_model_call(
        self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], ModelResponse[Any]]
    ) -> ModelResponse[Any]:
        self._agent().before_model()
        return handler(request)

    async def awrap_model_call(
        self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], Awaitable[ModelResponse[Any]]]
    ) -> ModelResponse[Any]:
        await in_thread(self._agent().before_model)
        return await handler(request)

    def wrap_tool_call(
        self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], _ToolResult]
    ) -> _ToolResult:
        with self._step(request).entered():
            try:
                return handler(request)
            except Error as error:
                return _report_stop(request, error)

    async def awrap_tool_call(
        self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Awaitable[_ToolResult]]
    ) -> _ToolResult:
        with self._step(request).entered():
            try:
                return await handler(request)
            except Error as error:
                return _report_stop(request, error)

    def after_agent(self, state: object, runtime: Any) -> None:
        if not self._ends_only_a_turn():
            self._agent().branch.finish()

    async def aafter_agent(self, state: object, runtime: Any) -> None:
        if not self._ends_only_a_turn():
            await in_thread(self._agent().branch.finish)

    def _ends_only_a_turn(self) -> bool:
        """Mark an agent that no task has started, which has one carrier for all of its thread's turns."""
        branch = self._agent().branch
        branch.between_turns = not _place()[1:-1]
        return branch.between_turns

    def _agent(self) -> Work:
        return current().agent(self._name, "|".join(_place()[:-1]))

    def _step(self, request: ToolCallRequest) -> Work:
        return self._agent().step(*_place(), request.tool_call["id"] or "")


def _place() -> list[str]:
    """Return the thread, the tasks that have started this graph, and last the task that is running."""
    configurable = get_config()["configurable"]
    return [str(configurable.get("thread_id")), *configurable["checkpoint_ns"].split("|")]


def _report_stop(request: ToolCallRequest, error: Error) -> ToolMessage:
    """Tell the model of a sub-agent that was stopped alone, and raise every other error."""
    current().branch.raise_if_ended()
    if error.reason != "REVOKED":
        raise error
    return ToolMessage(str(error), tool_call_id=request.tool_call["id"], name=request.tool_call["name"], status="error")
