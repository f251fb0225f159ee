# mark: open
"""A buyer in a graph or a Celery chain begins on the SDKs of release 0.6.0, and is killed just after a write.
It goes on with this checkout's SDKs, and should find that write's carrier. The control begins on those too.
"""

from rig import CONTROL, main
from shopping import ITEMS, shop

RELEASE = "879eaaa3"


def play(rig):
    wrong = []
    rig.redis()
    for framework in ("langgraph.mjs", "langgraph.py", "celery.py"):
        # The last item is ordered by a graph's node or a chain's later task.
        for last in (1, 3):
            plan = [["kill"] if item == last else [] for item in range(ITEMS)]
            root = f"{framework.replace('.', '_')}_{last}"
            wrong += shop(rig, framework, {root: plan}, None if CONTROL else RELEASE)
    return wrong, "; ".join(wrong) or "each write arrived once, from its own carrier"


main(play)
