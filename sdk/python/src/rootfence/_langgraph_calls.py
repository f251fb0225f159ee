"""Gives the tasks of LangGraph's functional API the ids that they have in their caller's first attempt.

A task's id hashes its number among its caller's calls. A retry goes on counting, and a resumption counts anew.
"""

from typing import Any

from langgraph._internal._constants import PUSH
from langgraph.pregel._algo import _xxhash_str, task_path_str

Path = tuple[Any, ...]


class Calls:
    """The calls of one invocation of a graph."""

    def __init__(self) -> None:
        # By a caller's namespace, the place of each of its calls within the attempt that made it.
        self._places: dict[str, list[int]] = {}
        self._firsts: dict[str, tuple[str, Path]] = {}

    def note(self, caller: str, place: int) -> None:
        self._places.setdefault(caller, []).append(place)

    def first(self, settings: dict[str, Any], metadata: dict[str, Any]) -> tuple[str, Path]:
        """Return the namespace and the path that a task has if none of its callers is retried."""
        namespace = settings["checkpoint_ns"]
        caller, path, node = namespace.rpartition("|")[0], metadata["langgraph_path"], metadata["langgraph_node"]
        places = self._places.get(caller)
        if not places or path[-1] is not True or path[2] >= len(places):
            return namespace, path
        first_caller, callers_path = self._firsts.get(caller, (caller, path[1]))
        place = places[path[2]]
        if (first_caller, place) == (caller, path[2]):
            return namespace, path
        checkpoint = bytes.fromhex(settings["checkpoint_map"][caller].replace("-", ""))
        above, step = f"{first_caller}|{node}", str(metadata["langgraph_step"])
        id = _xxhash_str(checkpoint, above, step, node, PUSH, task_path_str(callers_path), str(place))
        return self._firsts.setdefault(namespace, (f"{above}:{id}", (PUSH, callers_path, place, True)))
