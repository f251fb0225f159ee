# mark: by-hand
"""An edge is 400 ms of round trip from idle sinks. Eight carriers of one root each send an effect at a time, about 20 a
second in all. None should get OVERLOADED. --control makes the round trip 100 ms."""

import asyncio
import collections
import random

from rig import *

RTT = float(os.environ.get("RTT", 0.1 if CONTROL else 0.4))


async def carry(reader, writer):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(RTT / 2, writer.write, data)
    loop.call_later(RTT / 2, writer.close)


async def relay(port, moved):
    async def serve(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", moved)
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


def main(folder):
    c = Planned(folder + "/c", [{"name": "payments", "handler": "payments", "partitions": 1}], shards=1, edges=1)
    root = c.root("run", ["payments"])
    carriers = [c.spawn(root, ["payments"], f"job-{i}") for i in range(8)]
    edge, spare = c.info["edges"][0], claim_ports()
    with open(edge["config"]) as f:
        urls = json.load(f)["nodes"]
    c.stop(*c.names("sink"), sig=signal.SIGTERM)
    for i, name in enumerate(c.names("sink")):
        port = urllib.parse.urlparse(urls[name]).port
        with open(c.configs[name]) as f:
            text = f.read()
        with open(c.configs[name], "w") as f:
            f.write(text.replace(f'"127.0.0.1:{port}"', f'"127.0.0.1:{spare + i}"'))
        threading.Thread(target=asyncio.run, args=[relay(port, spare + i)], daemon=True).start()
    c.start(*c.names("sink"))
    c.await_ready()
    launch([c.binary, "edge", "--config", edge["config"]], folder + "/edge.log")
    wait_for(lambda: c.is_ready(edge["url"]), 30, "the edge is not ready")
    c.nodes = [{"service": "payments", "url": edge["url"]}]
    if reason := c.pay(carriers[0], "first", seconds=30)[0]:
        raise Broken(reason)
    answers = []

    def work(carrier):
        for i in range(30):
            time.sleep(random.random() / 5)
            answers.append(c.pay(carrier, f"pay-{i}", seconds=0)[0] or "committed")

    threads = [threading.Thread(target=work, args=[carrier]) for carrier in carriers]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return answers.count("OVERLOADED") > 5, f"at {RTT * 1000:.0f} ms: {dict(collections.Counter(answers))}"


run(main)
