"""Keeps a saved subgraph with the carriers that began it.

LangGraph finds a node's subgraphs by their order. A resumed node that skips one gives its saved calls to the next,
which would send them with its own token, even after a stop. So a subgraph's checkpoints record its owner: the delegates
and agents between its parent graph and its nodes. See journal/a-subgraph-keeps-its-owner.md.
"""

import functools
from typing import Any

from langgraph._internal._config import patch_configurable
from langgraph.pregel._loop import PregelLoop
from langgraph.types import Command

from ._ambient import entered_work
from ._errors import Error
from ._names import digest

AGENT_NODE = "rootfence agent "
"""A fenced agent's graph has a node whose name is this and a digest of the agent's name."""
# The mark is a node that has seen nothing. A checkpointer may drop metadata, but LangGraph copies this even to an edit.
_MARK = "__rootfence_owner_"
_PARENTS_PATH = "__rootfence_path"
_plain_first: Any = PregelLoop._first


def _claim(loop: PregelLoop, path: str) -> None:
    settings, seen = loop.config["configurable"], loop.checkpoint["versions_seen"]
    agents = [node for node in loop.nodes if node.startswith(AGENT_NODE)]
    own = _MARK + digest(path.removeprefix(settings.get(_PARENTS_PATH, "")), *agents)
    resumes = settings.get("__pregel_resuming", loop.input is None or isinstance(loop.input, Command))
    for other in [node for node in seen if node.startswith(_MARK) and node != own]:
        if resumes:
            raise Error(
                "INVALID",
                "this subgraph would go on with the saved state of another delegate or agent, since LangGraph finds a "
                "node's subgraphs by their order; resume with the same names in the same order, "
                "and give each subgraph a node of its own",
            )
        del seen[other]
    seen[own] = {}


def _first(self: PregelLoop, **options: Any) -> Any:
    if work := entered_work():
        if self.is_nested:
            _claim(self, work.branch.path)
        self.config = patch_configurable(self.config, {_PARENTS_PATH: work.branch.path})
    return _plain_first(self, **options)


def watch_owners() -> None:
    """That method comes after a graph has read its checkpoint, and before it acts on it."""
    PregelLoop._first = functools.wraps(_plain_first)(_first)  # type: ignore[method-assign]
