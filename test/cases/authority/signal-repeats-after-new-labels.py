"""A provider's event that comes again changes nothing (W8). With --control the provider's labels stay as they are."""

from rig import CONTROL, Cluster, Provider, main, need


def scene():
    with Cluster("--services", "tickets") as c:
        provider, node = Provider(), c.of("authority")[0]
        provider.add_to(c)
        event, labels = provider.disabled("ada@example.com"), {"owner": "ada@example.com", "mail": "ada@example.com"}
        before = c.agent("run-1", labels=labels)
        need(provider.push(node, event) == 202 and not c.acts(before), "the event did not revoke")
        provider.add_to(c, "--email-label", "owner" if CONTROL else "mail")
        later = c.agent("run-2", labels=labels)
        status, acts = provider.push(node, event), c.acts(later)
    return not acts, f"the repeat got {status}, and the root that she got since {'commits' if acts else 'is revoked'}"


main(scene)
