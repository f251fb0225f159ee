"""The adapter for LangGraph. Names and keys come from the names that _langgraph_tasks gives to its tasks."""

import copy
import functools
import inspect
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractContextManager
from typing import Any, TypeVar, overload
from weakref import WeakKeyDictionary

from langchain.agents.middleware import AgentMiddleware, ModelRequest, ModelResponse
from langchain_core.messages import ToolMessage
from langchain_core.runnables import Runnable, RunnableConfig, RunnableLambda
from langgraph.prebuilt.tool_node import ToolCallRequest
from langgraph.types import Command

from ._ambient import current
from ._errors import Error
from ._langgraph_tasks import MODEL_STEP, Graph, node_step, running_task
from ._threads import in_thread
from ._work import Work

__all__ = ["fenced", "fenced_node"]

Node = TypeVar("Node", bound=Callable[..., Any])
_Middleware = AgentMiddleware[Any, Any, Any]
_ToolResult = ToolMessage | Command[Any]
_HOOKS = ("before_agent", "before_model", "wrap_model_call", "after_model", "wrap_tool_call", "after_agent")
# By the step of a middleware's hook, the graph of its agent.
_hook_steps: WeakKeyDictionary[Work, Graph] = WeakKeyDictionary()


def fenced(name: str, others: Sequence[_Middleware] = ()) -> list[_Middleware]:
    """Return the middleware of an agent that gets a carrier each time it is started.

    The hooks of the `others` run under that carrier, and a tool call which they retry gets the same keys.
    """
    return [_Rootfence(name), *(_under(name, other) for other in others), _Calls(name)]


@overload
def fenced_node(node: Runnable[Any, Any]) -> Runnable[Any, Any]: ...
@overload
def fenced_node(node: Node) -> Node: ...
def fenced_node(node: Any) -> Any:
    """Give each task of a graph's node keys of its own, which stay the same when the task is retried or resumed.

    In a Runnable, such as a ToolNode, each tool call has its own.
    """

    def call(state: object, config: RunnableConfig) -> object:
        running_task()[1].has_steps = True
        return node.invoke(state, config)

    async def acall(state: object, config: RunnableConfig) -> object:
        running_task()[1].has_steps = True
        return await node.ainvoke(state, config)

    if isinstance(node, Runnable):
        return RunnableLambda(call, acall, node.get_name())
    return _in_step(node, lambda *_: node_step(node))


def _in_step(function: Callable[..., Any], step: Callable[..., AbstractContextManager[object]]) -> Callable[..., Any]:
    def call(*args: Any, **kwargs: Any) -> Any:
        with step(*args):
            return function(*args, **kwargs)

    async def acall(*args: Any, **kwargs: Any) -> Any:
        with step(*args):
            return await function(*args, **kwargs)

    is_async = inspect.iscoroutinefunction(function) or inspect.iscoroutinefunction(type(function).__call__)
    return functools.wraps(function)(acall if is_async else call)


def _under(agent: str, other: _Middleware) -> _Middleware:
    """Return a copy of the middleware, which other agents may share, whose hooks each run in a step of the agent."""

    def step(hook: str, *args: Any) -> AbstractContextManager[Work]:
        _, task = running_task()
        call = [args[0].tool_call["id"] or ""] if hook == "wrap_tool_call" else []
        # A hook inside a retrying middleware may record each attempt, so its writes go on counting.
        work = task.step(task.graph.for_tool_calls(_agent(agent)), other.name, hook, *call)
        work.branch.raise_if_ended()
        _hook_steps[work] = task.graph
        return work.entered()

    own = copy.copy(other)
    for hook in _HOOKS:
        for method in (hook, f"a{hook}"):
            vars(own)[method] = _in_step(getattr(other, method), functools.partial(step, hook))
    return own


def _agent(name: str) -> Work:
    work, task = running_task()
    caller = task.graph.caller if _hook_steps.get(work) is task.graph else work
    return caller.agent(name, "|".join(task.place[:-1]))


class _Rootfence(_Middleware):
    """It comes first, so its hook runs last. Checkpoints know that hook's node by the name of this class."""

    def __init__(self, name: str) -> None:
        self._name = name

    def after_agent(self, state: object, runtime: Any) -> None:
        branch, graph = _agent(self._name).branch, running_task()[1].graph
        branch.between_turns = True
        if not graph.has_turns:
            graph.finish_later(branch)

    async def aafter_agent(self, state: object, runtime: Any) -> None:
        await in_thread(lambda: self.after_agent(state, runtime))


class _Calls(_Middleware):
    """It comes last, so each retry by other middleware passes through it."""

    def __init__(self, name: str) -> None:
        self._name = name

    def wrap_model_call(
        self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], ModelResponse[Any]]
    ) -> ModelResponse[Any]:
        _agent(self._name).before_model()
        with self._model_step().entered():
            return handler(request)

    async def awrap_model_call(
        self, request: ModelRequest[Any], handler: Callable[[ModelRequest[Any]], Awaitable[ModelResponse[Any]]]
    ) -> ModelResponse[Any]:
        await in_thread(_agent(self._name).before_model)
        with self._model_step().entered():
            return await handler(request)

    def wrap_tool_call(
        self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], _ToolResult]
    ) -> _ToolResult:
        with self._tool_step(request).entered():
            try:
                return handler(request)
            except Error as error:
                return _report_stop(request, error)

    async def awrap_tool_call(
        self, request: ToolCallRequest, handler: Callable[[ToolCallRequest], Awaitable[_ToolResult]]
    ) -> _ToolResult:
        with self._tool_step(request).entered():
            try:
                return await handler(request)
            except Error as error:
                return _report_stop(request, error)

    def _model_step(self) -> Work:
        return running_task()[1].step(_agent(self._name), *MODEL_STEP)

    def _tool_step(self, request: ToolCallRequest) -> Work:
        _, task = running_task()
        return task.tool_call(_agent(self._name), request.tool_call["id"] or "")


def _report_stop(request: ToolCallRequest, error: Error) -> ToolMessage:
    """Tell the model of a sub-agent that was stopped alone, and raise every other error."""
    current().branch.raise_if_ended()
    if error.reason != "REVOKED":
        raise error
    return ToolMessage(str(error), tool_call_id=request.tool_call["id"], name=request.tool_call["name"], status="error")
