"""The driver that package sdksuite describes."""

import base64
import json
import os
import ssl
import sys
import threading
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Any
from urllib.request import ProxyHandler, build_opener

from rootfence import (
    Attempt,
    CarrierSpec,
    Client,
    Error,
    NotAcknowledged,
    NotDone,
    PartlyRebound,
    Resolution,
    Result,
    Revocation,
    RootEpoch,
    protected_headers,
    protected_opener,
)

url, upstream, ca_file, *lock_file = sys.argv[1:]
tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
client = Client(url, key=os.environ["ROOTFENCE_KEY"], tls=tls)
guard = client.guard("billing", lock_file=lock_file[0] if lock_file else None)
opener = build_opener(ProxyHandler({}))


def ask(path: str, attempt: Attempt) -> Any:
    with opener.open(upstream + path, json.dumps(vars(attempt)).encode()) as response:
        return json.load(response)


def act(attempt: Attempt) -> Result:
    ask("/before", attempt)
    if ask("/act", attempt) == "failed":
        raise NotDone("the attempt is void")
    ask("/after", attempt)
    return Result("done")


def resolve(attempt: Attempt) -> Resolution:
    return Resolution(ask("/resolve", attempt))


def guard_answer(request: Any) -> dict[str, object]:
    attempts: list[Attempt] = []

    def respond(attempt: Attempt) -> Result:
        attempts.append(attempt)
        if not request["status"]:
            raise TimeoutError
        return Result("" if attempt.key == "no body" else "the answer", status=request["status"])

    receipt = guard.run(
        request["token"],
        request["key"],
        "",
        respond,
        operation=request["operation"],
        read=request["read"],
        voidable=request["voidable"],
    )
    upstream_key = attempts[0].upstream_key if attempts else ""
    return {**vars(receipt), "id": request["id"], "result": receipt.result.decode(), "upstreamKey": upstream_key}


def foreign(attempt: Attempt) -> Any:
    with opener.open(upstream + "/before", b"{}") as response:
        values = {"response": response, "text": "queued", "other fields": {"status_code": 202}}
        return values.get(attempt.key, Result(response))


def summary(r: Revocation) -> dict[str, object]:
    survivors = [f"{s.carrier} {s.bucket} {s.rebound_to.root if s.rebound_to else ''}".strip() for s in r.survivors]
    counts = {"rebound": r.rebound, "indeterminate": r.indeterminate, "openPermits": r.open_permits}
    return {"state": r.state, "survivors": survivors, **counts}


def revoke(root: str, once: bool) -> dict[str, object]:
    try:
        return {"revocations": list(map(summary, client.revoke(root, reason="a test", retry_for=0 if once else 60)))}
    except NotAcknowledged as error:
        return {"reason": error.reason, "kind": error.kind, "revocations": list(map(summary, error.revocations))}


def describe_stop(r: Revocation) -> str:
    return f"{r.stop and r.stop.carrier} {r.state} {client.get_certificate(r).final}".lower()


def perform_in_lifecycle(op: str, root: RootEpoch, request: Any) -> dict[str, object]:
    labels = {"user": root.root}
    calls: dict[str, Callable[[], list[str]]] = {
        "renew": lambda: [client.renew(root, ttl=0.05 if request["once"] else None).isoformat()],
        "finish": lambda: [client.finish(request["token"]).reason],
        "finishCarrier": lambda: [client.finish_carrier(request["token"])],
        "stop": lambda: [describe_stop(r) for r in client.revoke_carrier(root.root, reason="a test")],
        "suspend": lambda: [f"{s.root} {s.number} {s.reason}" for s in client.suspend(root, reason="a test")],
        "resume": lambda: [each.root for each in client.resume(root.root)],
        "suspendAll": lambda: [s.state for s in client.suspend_services(all_services=True, reason="a test")],
        "suspendService": lambda: [s.service for s in client.suspend_services(root.root, reason="one")],
        "suspendedServices": lambda: [s.reason for s in client.list_service_suspensions()],
        "resumeAll": lambda: [s.service for s in client.resume_services(all_services=True)],
        "resumeService": lambda: [s.service for s in client.resume_services(root.root)],
        "block": lambda: [r.root for r in client.revoke(labels=labels, block=True, reason="a test")],
        "blocks": lambda: [f"{b.labels['user']} {b.reason}" for b in client.list_blocks()],
        "unblock": lambda: [b.reason for b in client.unblock(labels)],
    }
    return {"lines": calls[op]()}


def perform(request: Any) -> dict[str, object]:
    root = RootEpoch(request["key"], request["epoch"])
    match request["op"]:
        case "answer":
            return guard_answer(request)
        case "foreign":
            return {"outcome": guard.run(request["token"], request["key"], "", foreign).outcome}
        case "post":
            api = protected_opener(request["token"], request["service"], request["proxy"])
            with api.open(request["key"], b"{}") as response:
                return {"result": response.read().decode()}
        case "create":
            return vars(client.create_root(root.root, [request["service"]], labels={"made by": "a driver"}))
        case "mortal":
            return vars(client.create_root(root.root, [request["service"]], labels={"user": root.root}, ttl=3600))
        case "renew" | "finish" | "finishCarrier" | "stop" | "suspend" | "resume" | "block" | "blocks" | "unblock":
            return perform_in_lifecycle(request["op"], root, request)
        case "suspendAll" | "suspendService" | "suspendedServices" | "resumeAll" | "resumeService":
            return perform_in_lifecycle(request["op"], root, request)
        case "reauthorize":
            return vars(client.reauthorize(root))
        case "rebind":
            return {"rebound": client.rebind(*request["carriers"], to=root)}
        case "revoke":
            return revoke(root.root, request["once"])
        case "activity":
            seen = client.get_activity(root.root)
            lines = [f"{c.id}: {c.committed} committed, {c.open_permits} open" for c in seen.carriers]
            return {"lines": lines + [f"{c.key} at {c.service}: {c.status}" for c in seen.open + seen.latest]}
        case "top":
            busiest = client.get_top(root=root.root).carriers
            return {"lines": [f"{c.carrier} at {c.services[0]}: {c.effects:g}, {sum(c.effect_rates)}" for c in busiest]}
        case "incident":
            [listed] = client.list_incidents(contains=root.root, since=datetime.now(UTC) - timedelta(hours=1)).incidents
            found = client.get_incident(listed.id)
            bundle = base64.b64encode(client.get_bundle(*found.revocations, title=found.reason)).decode()
            return {"lines": [f"{found.revoked_by}: {r.root} {r.state}" for r in found.revocations], "bundle": bundle}
        case "certificate":
            return vars(client.get_certificate(root))
    request.setdefault("allow", None)
    return perform_as_agent(*(request[field] for field in ("op", "token", "service", "key", "times", "bytes", "allow")))


def perform_as_agent(
    op: str, token: str, service: str, key: str, times: int, size: int, allow: list[str] | None
) -> dict[str, object]:
    if op == "spawn":
        return {"token": client.spawn(token, CarrierSpec(key, [service], allow=allow))[0].token}
    if op == "headers":
        return {"headers": protected_headers(token, service, key)}
    if op == "resolve":
        resolver = (resolve, threading.Event(), lambda scope: scope == "")
        threading.Thread(target=guard.run_resolver, args=resolver, daemon=True).start()
        return {}
    began = time.process_time()
    for each in [f"{key}-{n}" for n in range(times)] or [key]:
        if op == "commit":
            receipt = client.commit(token, service, each, bytes(size) or each)
        else:
            receipt = guard.run(token, each, bytes(size) or each, (lambda _: None) if times else act, voidable=True)
    cpu = (time.process_time() - began) * 1e6
    return {"outcome": receipt.outcome, "replayed": receipt.replayed, "result": receipt.result.decode(), "cpu": cpu}


def answer(request: dict[str, Any]) -> None:
    reply = {"id": request["id"]}
    try:
        reply |= perform(request)
    except Error as error:
        reply |= {"reason": error.reason, "kind": error.kind, "message": error.message}
        if isinstance(error, PartlyRebound):
            reply["rebound"] = error.rebound
    os.write(sys.stdout.fileno(), json.dumps(reply).encode() + b"\n")


for line in sys.stdin.buffer:
    threading.Thread(target=answer, args=(json.loads(line),), daemon=True).start()
