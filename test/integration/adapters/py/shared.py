"""The shared part and the async client, with no framework."""

import asyncio
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from rig import PATH, SERVICES, TEST, TOKEN, main, report, runs

from rootfence import FRESH, AsyncClient, CarrierSpec, Error, Runs, current
from rootfence._steps import loop
from rootfence.celery import fenced_task

ORDERS = f"{PATH}/orders"


@contextmanager
def refused(reason: str) -> Iterator[None]:
    got = "no error"
    try:
        yield
    except Error as error:
        got = error.reason
    assert got == reason, got


async def post(body: str, key: str = "") -> int:
    return (await current().arequest("orders", "POST", ORDERS, body=body, key=key or body)).status


async def whole() -> None:
    with refused("INVALID"):
        current()
    with refused("INVALID"):
        fenced_task(runs, ["short"])
    with refused("INVALID"), runs.run(TOKEN, "no services"):
        pass

    # The second round is a retry of the run, and makes no effect.
    for first in (True, False):
        async with runs.run(TOKEN, "run", services=SERVICES) as work:
            if first:
                assert await post("busy") == 429
            assert await post("busy") == 200
            await asyncio.gather(
                post("tea"), post("tea", "tea/2"), work.arequest("orders", "POST", ORDERS, body="jam", key="own")
            )
            assert (await work.acommit("tickets", "open", key="open")).replayed or first
            for line in range(2):
                with work.delegate("twin"):
                    await post("rum", f"rum/{line}")
            async with work.delegate("clerk", services=["tickets"]):
                with refused("FORBIDDEN"):
                    await post("gin")
            # A name that has had its parent's scope gets a narrower one.
            with work.delegate("twin", allow=["GET /stock"]), refused("FORBIDDEN"):
                await post("gin")
    async with runs.run(TOKEN, "run", services=SERVICES) as work, AsyncClient(os.environ["NODE"]) as client:
        for key in (None, ""):
            with refused("INVALID"):
                await work.arequest("orders", "POST", ORDERS, body="gin", key=key)
            with refused("INVALID"):
                await work.acommit("tickets", "open", key=key)
        for _ in range(2):
            work.request("orders", "POST", ORDERS, body="gum", key=FRESH)
        with refused("KEY_REUSED"):
            await post("another request", "busy")
        with refused("INVALID"):
            work.request("orders", "GET", f"{TEST}/orders")
        with refused("INVALID"):
            work.request("tickets", "GET", ORDERS)
        print(work, vars(work), work.branch.tree)

        [mail] = await client.spawn(work.use(str), CarrierSpec("mail", ["orders"], "job"))
        assert await client.finish_carrier(mail.token) == mail.id
        with refused("FORBIDDEN"):
            await client.commit(mail.token, "tickets", "key")

    failing = Runs(client.sync, proxies={"orders": [os.environ["BROKEN"]] * 9 + [os.environ["ORDERS"]]})
    with failing.run(TOKEN, "run", services=SERVICES) as work:
        assert work.request("orders", "POST", ORDERS, body="jam", key="own").status == 200

    # The suspension never ends, so only the cancellation can end this job and its task.
    # It waits, since an agent has begun in it.
    work = runs.work_of(mail.token, "yield")
    work.agent("writer").before_model()
    report("suspend")
    with suppress(TimeoutError):
        await asyncio.wait_for(work.arequest("orders", "POST", ORDERS, body="late", key="late"), 0.3)


def run() -> str:
    asyncio.run(whole())
    while any(isinstance(owned, asyncio.Task) for owned in list(loop.owned)):
        time.sleep(0.01)
    return "done"


main(run)
