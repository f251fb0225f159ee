# mark: fixed
"""In each framework, the buyers of two roots share a process, and meet faults that a seed has chosen.

The faults are failures, kills, suspensions, a seal and a stop. The agents also wait for approvals.
SEED names another seed, and FRAMEWORKS some of the frameworks. The control has no faults.
"""

import os
import random

from rig import CONTROL, main
from shopping import FRAMEWORKS, ITEMS, shop

SEED = os.environ.get("SEED", "1")


def plan(chance, extra):
    """A write must follow each fault, to show what it did. The last item may be a clerk's, whom no stop concerns."""
    faults = [[] for _ in range(ITEMS)]
    for fault in () if CONTROL else (extra, "fail", *chance.sample(["kill", "suspend"], chance.randint(1, 2))):
        faults[chance.randrange(ITEMS - (2 if fault == "stop" else 1))].append(fault)
    return faults


def play(rig):
    wrong = []
    rig.redis()
    for framework in os.environ.get("FRAMEWORKS", "").split() or FRAMEWORKS:
        chance, name = random.Random(f"{SEED} {framework}"), framework.replace(".", "_")
        wrong += shop(rig, framework, {f"{name}_a": plan(chance, "seal"), f"{name}_b": plan(chance, "stop")})
    return wrong, f"with SEED={SEED}, " + ("; ".join(wrong) or "each write arrived once, from its own carrier")


main(play)
