"""Derives a carrier's name from what the program calls it.

A changed derivation revives stopped agents whose work is retried across an upgrade. sdk/vectors/names.json pins it.
"""

import hashlib
import re
from json import dumps


def task_name(name: str) -> str:
    """The digest tells apart names that look the same here. It is the one that 0.7.0 gave to a name's first use."""
    return f"{_printable(name)[:100]} {digest('', name, 1)[:12]}"


def job_name(name: str, id: str) -> str:
    return f"{_printable(name)[:90]} {digest(name, id)}"


def digest(*parts: str | int) -> str:
    return hashlib.sha256(dumps(parts).encode()).hexdigest()[:32]


def _printable(name: str) -> str:
    return re.sub("[^ -~]", "?", name)
