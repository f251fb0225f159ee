# mark: fixed
"""A Python tool gives a write 1 s with asyncio.timeout, and sends it again. The API takes 1.5 s the first time."""

import time

from rig import main

DRIVER = """
import asyncio
from shared import *

async def buy():
    async with run():
        for _ in range(5):
            try:
                async with asyncio.timeout(30 if CONTROL else 1):
                    return (await apost("tea", body="tea")).status
            except TimeoutError:
                report("timed out")
                await asyncio.sleep(1)

main(lambda: asyncio.run(buy()))
"""


def play(rig):
    rig.after_order = lambda *_: time.sleep(1.5 if len(rig.orders) == 1 else 0)
    result = rig.python(DRIVER, TOKEN=rig.root("a")).result()
    return len(rig.orders) > 1, f"after {len(rig.events)} timeouts the tool got {result}, and the API has {rig.orders}"


main(play)
