"""Notes that the adapter keeps in a graph's checkpoints. They hold no token.

A checkpointer may drop metadata, but must keep the versions that each node has seen. So a mark is a node that has seen
nothing, which LangGraph copies to every later checkpoint, also to an edit's. A checkpoint has one mark of each kind.
"""

from langgraph.checkpoint.base import Checkpoint

_PREFIX = "__rootfence_"


def mark(checkpoint: Checkpoint, kind: str, *words: str | int) -> None:
    seen, start = checkpoint["versions_seen"], f"{_PREFIX}{kind}_"
    for key in [key for key in seen if key.startswith(start)]:
        del seen[key]
    seen[start + "_".join(map(str, words))] = {}


def mark_of(checkpoint: Checkpoint, kind: str) -> list[str]:
    """Return the words of the mark of this kind, if there is one. The SDKs of 0.6.0 made none."""
    start = f"{_PREFIX}{kind}_"
    return next((key[len(start) :].split("_") for key in checkpoint["versions_seen"] if key.startswith(start)), [])
