# mark: by-hand
"""No fault. At a service with --reads-have-no-effects, an agent opens a subscription with a key, gets its headers and goes.
The API sends no event. --control leaves the key out."""

from rig import CONTROL, Api, Cluster, need, run, wait_for

closed = []


def handle(r):
    r.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n")
    closed.append(r.connection.recv(1))


def main():
    api = Api(handle)
    with Cluster(api.url, "--reads-have-no-effects", "api") as c:
        c.send(c.agent()[1], "GET", "/events", None if CONTROL else "k1", timeout=2)
        need(api.seen, "the API got no read")
        wait_for(lambda: closed, 70)
        return not closed, "the stream was cut off" if closed else "the stream is open 70 s after its agent went"


run(main)
