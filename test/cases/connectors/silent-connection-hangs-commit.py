# mark: fixed
"""A transaction whose connection falls silent at COMMIT must be resolved, and must not hold a revoke.

A proxy drops all that the server says on that one connection from then on. With --control it drops nothing.
"""

import contextlib
import socket
import threading

from dbrig import CONTROL, run, wait

PROGRAM = open("test/cases/connectors/slow-commit-never-commits.py").read().split('"""')[3]


def proxy(port):
    def pump(source, sink, state, up):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if up and b"INTO charges" in data:
                    state.add("worked")
                elif up and "worked" in state and b"COMMIT" in data.upper() and not CONTROL:
                    state.add("silent")
                if up or "silent" not in state:
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            a, b, state = listener.accept()[0], socket.create_connection(("127.0.0.1", port)), set()
            for args in (a, b, state, True), (b, a, state, False):
                threading.Thread(target=pump, args=args, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]


def scene(rig):
    program, pg = rig.build("app", PROGRAM), rig.postgres()
    pg.sql("CREATE TABLE charges (n int)")
    rig.cluster("--services", "billing", "--partitions", "1")
    root = rig.cli("root", "create", "run", "--service", "billing")
    token = rig.cli("spawn", "a", "--service", "billing", "--token", root)
    rig.launch([program, token], "app", {"DATABASE_URL": pg.url.replace(str(pg.port), str(proxy(pg.port)))})
    said = wait(lambda: rig.log("app"), 35)
    acknowledged = rig.revoke("run", 20)
    rows = pg.sql("SELECT count(*) FROM charges")
    return not said or not acknowledged, f"rows: {rows}; Do returned {rig.log('app')!r}; acknowledged: {acknowledged}"


run(scene)
