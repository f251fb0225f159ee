"""A new service's nodes are started before they are bootstrapped. The operator then does what `/readyz` and `bootstrap`
say. The service must start. With --control the nodes are bootstrapped first."""

from site_lab import *


def scene(control):
    with Site([{"name": "payments", "handler": "payments", "partitions": 1}], shards=1) as s:
        s.must("service", "add", "crm", "--external")
        names = [f"crm-{i}" for i in range(3)]
        for name in names:
            s.install(name, bootstrap=control)
            s.start(name)
        if until(lambda: not s.problems(), 30 if control else 8):
            return False, "the service has started"
        s.say("/readyz:", s.http(s.urls("crm")[0], "/readyz")[2])
        said = ""
        for name in names:
            s.stop(name)
            said = s.show("bootstrap", "--config", s.config(name))[1]
        for name in names:
            s.start(name)
        if until(lambda: not s.problems(), 20):
            return False, "the service has started after the late bootstrap"
        if "just start the node" not in said:
            return False, f"bootstrap gives other advice: {said}"
        return True, f"/readyz says to bootstrap, bootstrap says to just start, and status says {s.problems()[:2]}"


main(scene)
