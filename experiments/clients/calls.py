"""The ways take turns in blocks of 50 calls. A rate is that of 8 threads, or of 64 tasks."""

import asyncio
import http.client
import importlib.util
import os
import ssl
import statistics
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import aiohttp
import urllib3

from rootfence import Client, Runs, protected_headers

PROXY, TOKEN, BODY = os.environ["PROXY"], os.environ["TOKEN"], b'{"to":"alice","cents":5}'
tls = ssl.create_default_context(cafile=os.environ["NODE_EXTRA_CA_CERTS"])
client = Client(os.environ["NODE"], tls=tls)
work, twice = (Runs(client, proxies={"orders": [PROXY] * n}, tls=tls).work_of(TOKEN, "wait") for n in (1, 2))
fenced, local, pool = (
    protected_headers(TOKEN, "orders", "k"),
    threading.local(),
    urllib3.PoolManager(maxsize=8, ssl_context=tls),
)


def key():
    return uuid.uuid4().hex


def headers():
    return fenced | {"Idempotency-Key": key()}


def plain():
    if not hasattr(local, "connection"):
        local.connection = http.client.HTTPSConnection(urlsplit(PROXY).netloc, context=tls)
    local.connection.request("POST", "/orders", BODY, headers())
    with local.connection.getresponse() as answer:
        return answer.read() and answer.status


async def main():
    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls))

    async def plain_awaited():
        async with session.post(PROXY + "/orders", data=BODY, headers=headers()) as answer:
            return await answer.read() and answer.status

    async def arequest():
        return (await work.arequest("orders", "POST", "/orders", body=BODY, key=key())).status

    ways = {
        "http.client": plain,
        "urllib3": lambda: pool.request("POST", PROXY + "/orders", body=BODY, headers=headers()).status,
        "request": lambda: work.request("orders", "POST", "/orders", body=BODY, key=key()).status,
        "request, two proxies": lambda: twice.request("orders", "POST", "/orders", body=BODY, key=key()).status,
        "commit": lambda: client.commit(TOKEN, "payments", key(), BODY).outcome and 201,
        "aiohttp": plain_awaited,
        "arequest": arequest,
    }
    if importlib.util.find_spec("httpx"):
        import httpx

        blocking, awaiting = httpx.Client(verify=tls), httpx.AsyncClient(verify=tls)

        async def httpx_awaited():
            return (await awaiting.post(PROXY + "/orders", content=BODY, headers=headers())).status_code

        ways["httpx"] = lambda: blocking.post(PROXY + "/orders", content=BODY, headers=headers()).status_code
        ways["httpx, awaited"] = httpx_awaited

    times, cpu = {name: [] for name in ways}, dict.fromkeys(ways, 0.0)
    for _ in range(6):
        for name, call in ways.items():
            is_awaited = asyncio.iscoroutinefunction(call)
            assert (await call() if is_awaited else call()) == 201
            used = time.process_time()
            for _ in range(50):
                began = time.perf_counter()
                assert (await call() if is_awaited else call()) == 201
                times[name].append(time.perf_counter() - began)
            cpu[name] += time.process_time() - used
    for name, call in ways.items():
        if asyncio.iscoroutinefunction(call):
            await asyncio.gather(*(call() for _ in range(64)))  # This makes the connections.
        began, statuses = time.perf_counter(), []

        def keep_calling(_):
            while time.perf_counter() < began + 0.5:
                statuses.append(call())

        async def keep_awaiting():
            while time.perf_counter() < began + 0.5:
                statuses.append(await call())

        if asyncio.iscoroutinefunction(call):
            await asyncio.gather(*(keep_awaiting() for _ in range(64)))
        else:
            with ThreadPoolExecutor(8) as threads:
                list(threads.map(keep_calling, range(8)))
        assert set(statuses) == {201}
        median, rate = statistics.median(times[name]), len(statuses) / (time.perf_counter() - began)
        print(f"  {name:22}{1000 * median:6.2f}{1000 * cpu[name] / len(times[name]):6.2f}{rate:7.0f}")
    await session.close()


asyncio.run(main())
