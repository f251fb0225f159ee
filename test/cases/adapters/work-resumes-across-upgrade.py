# mark: fixed
"""A buyer that a run or a job has started by itself begins on the SDKs of 0.6.0, and is killed just after a write.

It goes on with this checkout's SDKs, and must find that write's carrier and key. The control begins on those too.
"""

from rig import CONTROL, main
from shopping import ITEMS, shop

RELEASE = "879eaaa3"


def play(rig):
    wrong = []
    rig.redis()
    for framework in ("openai.mjs", "ai.mjs", "bullmq.mjs"):
        plan = [["kill"] if item == 1 else [] for item in range(ITEMS)]
        wrong += shop(rig, framework, {framework.replace(".", "_"): plan}, None if CONTROL else RELEASE)
    return wrong, "; ".join(wrong) or "each write arrived once, from its own carrier"


main(play)
