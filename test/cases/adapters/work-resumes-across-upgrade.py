# mark: fixed
"""A buyer that a run or a job has started by itself begins on the SDKs of 0.6.0, and is killed just after a write.

A BullMQ job also begins on those of 0.7.0. Each goes on with this checkout's SDKs, and must find that write's carrier and key.
The control begins on those too.
"""

from rig import CONTROL, main
from shopping import ITEMS, shop

BEGINNINGS = [
    ("openai.mjs", "879eaaa3"),
    ("ai.mjs", "879eaaa3"),
    ("bullmq.mjs", "879eaaa3"),
    ("bullmq.mjs", "87737a38"),
]


def play(rig):
    wrong = []
    rig.redis()
    for framework, release in BEGINNINGS:
        plan = [["kill"] if item == 1 else [] for item in range(ITEMS)]
        wrong += shop(rig, framework, {framework.replace(".", "_") + release: plan}, None if CONTROL else release)
    return wrong, "; ".join(wrong) or "each write arrived once, from its own carrier"


main(play)
