"""Later roots are not affected by a provider's event (W6). With --control its first delivery succeeds."""

import time

from rig import CONTROL, Provider, Spread, main, need, one_shard, until


def scene():
    with Spread() as c:
        _, pair = one_shard(c)
        provider, node = Provider(), next(n for n in c.of("authority") if n not in pair)
        provider.add_to(c)
        event, labels = provider.disabled("ada@example.com"), {"owner": "ada@example.com"}
        c.agent("run-1", labels=labels)
        if not CONTROL:
            c.pause(*pair)
            time.sleep(3)
        first = provider.push(node, event, 60)
        if not CONTROL:
            c.resume(*pair)
        need(first == (202 if CONTROL else 503), f"the first delivery got {first}")
        need(until(lambda: c.cli("root", "list").code == 0, 30), "the shard did not come back")
        time.sleep(5)
        later = c.agent("run-2", labels=labels)
        need(until(lambda: provider.push(node, event) == 202, 30), "the retry was not accepted")
        acts = c.acts(later)
    return (
        not acts,
        f"the first delivery got {first}; after the retry, the root that she got since {'commits' if acts else 'is revoked'}",
    )


main(scene)
