# mark: by-hand
"""Later roots are not affected by a provider's event (W6), also if its first node is down when a silent shard is back.

--control restarts that node before the shard.
"""

import time

from rig import CONTROL, Provider, Spread, main, need, one_shard, until


def scene():
    with Spread() as c:
        _, pair = one_shard(c)
        provider, node = Provider(), next(n for n in reversed(c.of("authority")) if n not in pair)
        provider.add_to(c)
        event, labels = provider.disabled("ada@example.com"), {"owner": "ada@example.com"}
        c.agent("run-1", labels=labels)
        c.pause(*pair)
        time.sleep(3)
        first = provider.push(node, event, 60)
        c.kill(node)
        if CONTROL:
            c.start(node)
        c.resume(*pair)
        need(first == 503, f"the first delivery got {first}")
        need(until(lambda: c.cli("root", "list").code == 0, 30), "the shard did not come back")
        time.sleep(5)
        later = [c.agent(f"later-{i}", labels=labels) for i in range(12)]  # Some are at the shard that was silent.
        if not CONTROL:
            c.start(node)
        need(until(lambda: provider.push(node, event) == 202, 30), "the retry was not accepted")
        revoked = sum(not c.acts(carrier) for carrier in later)
    return revoked > 0, f"after the retry, {revoked} of the 12 roots that she got since are revoked"


main(scene)
