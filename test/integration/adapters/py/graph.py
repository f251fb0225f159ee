"""A graph's node runs a planner, whose tool runs a buyer."""

import asyncio
import sys
from typing import Any

from langchain.agents import create_agent
from langchain.agents.middleware import ToolRetryMiddleware
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage, BaseMessage, HumanMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import StructuredTool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rig import MODE, SERVICES, TOKEN, ask, main, order, report, runs

from rootfence import current
from rootfence.langgraph import fenced, fenced_node

IS_ASYNC = sys.argv[1:] == ["async"]
failing = {"tea/0"} if MODE == "tool retried" else set()
others = [ToolRetryMiddleware[Any, Any](initial_delay=0)] if failing else []


class Scripted(BaseChatModel):
    agent: str

    @property
    def _llm_type(self) -> str:
        return "scripted"

    def bind_tools(self, *_: Any, **__: Any) -> "Scripted":
        return self

    def _generate(self, messages: list[BaseMessage], *_: Any, **__: Any) -> ChatResult:
        calls = ask(self.agent, [message.content for message in messages])
        message = AIMessage("" if calls else f"{self.agent}-done", tool_calls=calls)
        return ChatResult(generations=[ChatGeneration(message=message)])


def order_and_ask(input: str) -> str:
    """Order an item. The tool runs again from its start when the thread is resumed."""
    answer = order(input)
    if input in failing:
        failing.remove(input)
        raise RuntimeError("a passing fault")
    if MODE == "again" and input.startswith("tea"):
        interrupt("go on?")
    return answer


def buyer(item: str) -> Any:
    name = "buyer" if MODE == "two turns" else f"buyer {item}"
    return create_agent(Scripted(agent="buyer"), [orders], middleware=fenced(name, others))


def buy(input: str) -> str:
    """Run a buyer for each item."""
    return ",".join(
        buyer(item).invoke({"messages": [HumanMessage(item)]})["messages"][-1].text for item in input.split()
    )


async def abuy(input: str) -> str:
    states = await asyncio.gather(*(buyer(item).ainvoke({"messages": [HumanMessage(item)]}) for item in input.split()))
    return ",".join(state["messages"][-1].text for state in states)


def ticket(text: str) -> Any:
    def node(state: MessagesState) -> None:
        current().commit("tickets", text, key=text)

    async def anode(state: MessagesState) -> None:
        await current().acommit("tickets", text, key=text)

    return fenced_node(anode if IS_ASYNC else node)


orders = StructuredTool.from_function(order_and_ask, name="order")
buys = StructuredTool.from_function(buy, abuy, name="buyer")
planner = create_agent(Scripted(agent="planner"), [buys], middleware=fenced("planner"))
saver = InMemorySaver()
builder = StateGraph(MessagesState)
builder.add_sequence([("open", ticket("open")), ("plan", planner), ("close", ticket("close"))])
graph = builder.add_edge(START, "open").compile(saver)
config: RunnableConfig = {"configurable": {"thread_id": "thread"}}


async def aturn(start: Any) -> Any:
    async with runs.run(TOKEN, "run", services=SERVICES):
        return await graph.ainvoke(start, config)


def turn(start: Any) -> Any:
    if IS_ASYNC:
        return asyncio.run(aturn(start))
    with runs.run(TOKEN, "run", services=SERVICES):
        return graph.invoke(start, config)


def whole() -> object:
    state = turn({"messages": "shop"})
    while "__interrupt__" in state:
        report("paused")
        state = turn(Command(resume=True))
    print(list(saver.list(None)))
    return state["messages"][-1].text


def two_turns() -> object:
    with runs.run(TOKEN, "run", services=SERVICES):
        for item in ("tea", "rum"):
            answer = asyncio.run(abuy(item)) if IS_ASYNC else buy(item)
            report("answered")
    return answer


main(two_turns if MODE == "two turns" else whole)
