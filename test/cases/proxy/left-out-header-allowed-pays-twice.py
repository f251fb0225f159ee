"""After a header that the proxy used to leave out is allowed, an unchanged retry gets 422, and a sibling's repeat is a second effect.

--control allows another header."""

from rig import *


def main():
    payments = {}  # The API keeps one payment for each Idempotency-Key.
    api = Api(lambda r: r.reply(201, {"id": payments.setdefault(r.headers["Idempotency-Key"], len(payments) + 1)}))
    with Cluster(api.url) as c:
        parent = c.must("root", "create", "run", "--service", "api")
        one, two = (c.must("spawn", name, "--service", "api", "--token", parent) for name in ("one", "two"))
        pay = lambda token: c.send(token, "POST", "/payments", "k", b"{}", {"X-Forwarded-Proto": "https"})
        need(pay(one).status == 201 and pay(one).replayed, "the first payment is not replayed")
        done = c.cli("service", "set", "api", "--allow-headers", "X-Other" if CONTROL else "X-Forwarded-Proto")
        retry, sibling = pay(one), pay(two)
        return not retry.replayed or len(payments) > 1, (
            f"service set exited {done.returncode}; the unchanged retry got {retry}; "
            f"after the sibling's repeat ({sibling}) the API has {len(payments)} payments"
        )


run(main)
