"""The suspension of a service that has been observed is forced until the mode is off and a person has given a word."""

from rig import need

SERVICE, ALL = ("--service", "api"), ("--all",)
CONFIRM = ("permit", "confirm-ended", "--unfenced-at", "api", "--note", "the API is idle")


def suspend(c, scope=SERVICE, wait="30s"):
    """Returns "acknowledged", "forced" if the answer also names the service and the remedy, or else "pending"."""
    done = c.cli("suspend", *scope, "--reason", "a test", "--wait", wait)
    need(done.returncode in (0, 3), done.said)
    if done.returncode == 0:
        return "acknowledged"
    return "forced" if all(text in done.said for text in ("FORCED", "land at api", "--unfenced-at")) else "pending"


def verdict(c, during, also="", is_wrong=False):
    """Judges the state that a suspension had while a request could land. The request has ended, and every node runs."""
    c.must("service", "observe", "api", "off")
    off = suspend(c)
    c.must(*CONFIRM)
    states = [during, off, suspend(c)]
    said = "the suspension was {}, then {} with the mode off, and {} after a person's word".format(*states)
    return is_wrong or states != ["forced", "forced", "acknowledged"], "; ".join(filter(None, [said, also]))
