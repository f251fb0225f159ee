# mark: by-hand
"""Many callers each repeat one revoke while the cluster waits for the archive, as its answer tells them to. When the store
is back, the wait should end, so that the revokes are acknowledged and other roots act. --control stops the repeats."""

import asyncio
import re
import resource
from concurrent.futures import ThreadPoolExecutor

from rig import *

ROOTS, PAUSE, PATIENCE = 5000, 0.2, 20
kept, acknowledged, over = set(), set(), threading.Event()


async def repeat(url, key, root):
    body = json.dumps({"roots": [{"root": root, "epoch": 1}], "reason": "leak"})
    request = (
        f"POST /rootfence.v1.Authority/Revoke HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {key}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    )
    while not over.is_set() and root not in acknowledged:
        with contextlib.suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            with contextlib.closing(writer):
                while not over.is_set() and root not in acknowledged:
                    writer.write(request.encode())
                    head = await reader.readuntil(b"\r\n\r\n")
                    answer = await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
                    if head.split()[1] == b"200":
                        acknowledged.add(root)
                    elif b"has kept" in answer:
                        kept.add(root)
                    await asyncio.sleep(PAUSE)
        await asyncio.sleep(PAUSE)


async def repeat_all(c, roots):
    urls = [urllib.parse.urlparse(n["url"]) for n in c.nodes if n["role"] == "authority"]
    await asyncio.gather(*(repeat(urls[i % len(urls)], c.key, root) for i, root in enumerate(roots)))


def main(folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": archive})
    roots = [f"run-{i}" for i in range(ROOTS)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda root: c.root(root, ["payments"]), roots))
    other = c.spawn(c.root("other", ["payments"]), ["payments"])
    await_archived(archive, c.trust)
    c.stop(*c.names("authority"))
    os.rename(archive, archive + ".away")
    c.start(*c.names("authority"))
    c.local.conns = {}
    wait_for(lambda: "has kept" in c.revoke(roots[0], seconds=0)[1], 30, "the cluster does not wait")
    threading.Thread(target=asyncio.run, args=[repeat_all(c, roots)], daemon=True).start()
    time.sleep(15)
    wait_for(lambda: c.pay(other, uuid.uuid4().hex, seconds=0)[0] == "STALE_VIEW", 20, "the views last")
    if CONTROL:
        over.set()
    os.rename(archive + ".away", archive)
    back = time.monotonic()
    why = c.pay(other, "during", seconds=PATIENCE)[0]
    over.set()
    stopped = time.monotonic()
    line = f"{stopped - back:.1f} s after the store was back, another root's payment is {why or 'committed'}"
    line += f", and {len(acknowledged)} of {len(kept)} kept revokes are acknowledged"
    if why:
        after = c.pay(other, "after", seconds=PATIENCE)[0] or "committed"
        line += f"; {time.monotonic() - stopped:.1f} s after the repeats have ended, it is {after}"
    return why, line


run(main)
