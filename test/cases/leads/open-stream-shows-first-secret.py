# mark: fixed
"""No fault. In observe mode, a caller without a token follows the API's stream of requests. The operator then gives
the service its first credential, and an agent makes a call. --control opens the stream after the credential is set.
"""

import http.client
import time

from proxyrig import CONTROL, SECRET, Api, Cluster, address, background, need, run, wait_for

quoted, streams = [], []


def handle(r):
    if r.path != "/events":
        quoted.append(r.headers.get("Authorization", ""))
        return r.reply(200)
    r.close_connection = True
    r.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\ndata: open\n\n")
    streams.append(r)
    wait_for(lambda: quoted, 30)
    r.wfile.write(f"data: a request with {quoted[0]}\n\n".encode())


def main():
    api = Api(handle)
    with Cluster(api.url, credential=None) as c:
        _, token = c.agent()
        c.must("service", "observe", "api", "on")
        time.sleep(2)

        def follow():
            line = http.client.HTTPConnection(*address(c.doors[0][0]), timeout=40)
            line.request("GET", "/events")
            try:
                return line.getresponse().read()
            except http.client.IncompleteRead as broken:
                return broken.partial
            except OSError:
                return b""

        def give_credential():
            c.must("service", "set", "api", "--credential-file", c.save("key", f"Authorization: Bearer {SECRET}\n"))
            time.sleep(2)

        if CONTROL:
            give_credential()
        reader = background(follow)
        wait_for(lambda: streams, 10, "the stream did not open")
        if not CONTROL:
            give_credential()
        need(c.send(token, "POST", "/orders", "k", b"{}").status == 200 and SECRET in quoted[0], "the call failed")
        reader.join()
        return SECRET.encode() in reader.result, f"the caller without a token read {reader.result!r}"


run(main)
