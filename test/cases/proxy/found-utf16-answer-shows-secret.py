# mark: fixed
"""An export in UTF-16 quotes the API's key, and its answer is lost. The resolver gives that answer as the API wrote it,
as the one in examples/http does, and the agent sends its key again. --control loses nothing."""

from rig import CONTROL, SECRET, Api, Cluster, need, run, wait_for

TYPE, EXPORT = "text/csv; charset=utf-16le", f"key,calls\n{SECRET},7\n".encode("utf-16-le")


def handle(r):
    if r.path == "/resolve":
        return r.reply(200, {"outcome": "committed", "status": 200, "contentType": TYPE, "body": EXPORT.decode()})
    r.close_connection = not CONTROL
    if CONTROL:
        r.reply(200, EXPORT, {"Content-Type": TYPE})


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        _, token = c.agent()

        def read():
            got = c.send(token, "GET", "/usage.csv", "k1")
            return got.status not in (409, 504) and got

        got = wait_for(read, 30, "the resolver did not settle the read")
        need(got.status in (200, 424), f"the read got {got}")
        shown = SECRET.encode("utf-16-le") in got.body
        return shown, f"the read got {got}, {'with' if shown else 'without'} the whole secret"


run(main)
