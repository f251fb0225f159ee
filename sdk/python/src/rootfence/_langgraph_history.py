"""Says where tasks have stood in a graph's checkpoints, and which task of an earlier attempt a task stands for."""

from collections import Counter, deque
from collections.abc import Sequence
from itertools import pairwise
from json import dumps

from langgraph._internal._constants import NULL_TASK_ID
from langgraph.checkpoint.base import CheckpointTuple
from langgraph.types import Command, StateSnapshot


def position_of(step: int, node: str, path: Sequence[object]) -> str:
    return dumps([step, node, *(part for part in path if not isinstance(part, bool))])


def next_step(state: StateSnapshot) -> int:
    return (state.metadata or {}).get("step", 0) + 1


def is_edit(state: StateSnapshot) -> bool:
    return (state.metadata or {}).get("source") in ("update", "fork")


def has_update(input: object, saved: CheckpointTuple) -> bool:
    """Return whether this input, or an earlier one at this checkpoint, is a Command that updates the state."""
    channels = [channel for task, channel, _ in saved.pending_writes or () if task == NULL_TASK_ID]
    is_stored = any(not channel.startswith(("__", "branch:")) for channel in channels)
    return is_stored or (isinstance(input, Command) and bool(input.update))


def ids_of(state: StateSnapshot, step: int) -> dict[str, str]:
    return {position_of(step, task.name, task.path): task.id for task in state.tasks}


def first_ids(history: list[StateSnapshot]) -> dict[str, str]:
    return {position: id for state in history for position, id in ids_of(state, next_step(state)).items()}


def ids_to_repeat(own: list[StateSnapshot], retry: list[StateSnapshot]) -> dict[str, deque[str]]:
    """LangGraph edits only a subgraph's first attempt, which then goes on in place of its retry.

    The edit shifts the steps, so a node's nth task stands for its nth task in the retry. Return, by position at step 0,
    the ids in the names of those that are still to come. Each history has its oldest state first.
    """
    end = retry[-1].config["configurable"]["checkpoint_id"]
    known = first_ids([state for state in own if state.config["configurable"]["checkpoint_id"] < end])
    ended: Counter[str] = Counter()
    for state, after in pairwise(own):
        ended.update(ids_of(state, 0).keys() - (ids_of(after, 0) if is_edit(after) else ()))
    ids: dict[str, list[str]] = {}
    for state in retry:
        for task in state.tasks:
            position = position_of(next_step(state), task.name, task.path)
            ids.setdefault(position_of(0, task.name, task.path), []).append(known.get(position, f"0 {position}"))
    return {place: deque(each[ended[place] :]) for place, each in ids.items()}
