"""A well-formed multipart/related body with RFC 2387's `type="application/json"` is read as JSON.

--control leaves that parameter out."""

from rig import *


def main():
    api = Api(lambda r: r.reply(201, b"stored"))

    def upload(key, boundary, content):
        body = (
            f'--{boundary}\r\nContent-Type: application/json\r\n\r\n{{"name":"a"}}\r\n'
            f"--{boundary}\r\nContent-Type: application/octet-stream\r\n\r\n{content}\r\n--{boundary}--\r\n"
        )
        kind = f"multipart/related; boundary={boundary}" + ("" if CONTROL else '; type="application/json"')
        return c.send(token, "POST", "/upload", key, body.encode(), {"Content-Type": kind})

    with Cluster(api.url) as c:
        _, token = c.agent()
        binary = upload("k1", "one", "PNG\0\0")
        need(upload("k2", "one", "text").status == 201, "the upload of text failed")
        retry = upload("k2", "two", "text")
        return (
            binary.status != 201 or not retry.replayed,
            f"a file with a zero byte got {binary}; a retry with a new boundary got {retry}",
        )


run(main)
