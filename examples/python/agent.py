"""An agent that files a ticket, and bills for it in SQLite under a guard. docs/guides/python.md runs it."""

import os
import sqlite3
import sys
import threading
from contextlib import closing

from rootfence import Attempt, CarrierSpec, Client, Error, NotDone, Resolution, Result


def decide(attempt: Attempt, invoice: str | None) -> str | None:
    """Record the attempt, with its invoice or as void. Whoever comes first decides, and both learn the decision."""
    with closing(sqlite3.connect("invoices.db", timeout=5)) as db, db:
        db.execute("CREATE TABLE IF NOT EXISTS attempts (id TEXT PRIMARY KEY, invoice TEXT)")
        db.execute("INSERT OR IGNORE INTO attempts VALUES (?, ?)", (attempt.id, invoice))
        decided: str | None = db.execute("SELECT invoice FROM attempts WHERE id = ?", (attempt.id,)).fetchone()[0]
        return decided


def resolve(attempt: Attempt) -> Resolution:
    invoice = decide(attempt, None)
    return Resolution("failed") if invoice is None else Resolution("committed", Result(invoice))


def work(client: Client, order: str) -> None:
    [worker] = client.spawn(os.environ["ROOTFENCE_TOKEN"], CarrierSpec(order, ["tickets", "billing"]))
    ticket = client.commit(worker.token, "tickets", key=order, payload="the printer is on fire")
    print("ticket:", ticket.outcome, "(replayed)" if ticket.replayed else "(new)")

    invoice = f"{order}: 20 EUR"

    def bill(attempt: Attempt) -> Result:
        if decide(attempt, invoice) is None:
            raise NotDone("a resolver voided the attempt")
        return Result(invoice)

    with client.guard("billing") as guard:
        # A service runs this for as long as it lives, so that some process settles what a dead one left open.
        resolver = (resolve, threading.Event(), lambda scope: scope == "invoices")
        threading.Thread(target=guard.run_resolver, args=resolver, daemon=True).start()
        billed = guard.run(worker.token, order, invoice, bill, void_scope="invoices")
    print("invoice:", billed.result.decode(), "(replayed)" if billed.replayed else "(new)")


if __name__ == "__main__":
    try:
        with Client(os.environ["ROOTFENCE_URL"], key=os.environ["BILLING_KEY"]) as cluster:
            work(cluster, sys.argv[1])
    except Error as error:
        sys.exit(f"{error.kind}: {error}")
