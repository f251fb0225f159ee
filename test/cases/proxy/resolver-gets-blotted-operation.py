# mark: fixed
"""An API names its exports by JSON Web Tokens. A write to one loses its answer, and the proxy asks the resolver, whose
question must have the request's own operation. --control names the export by a number."""

import base64
import json

from rig import CONTROL, Api, Cluster, need, run, wait_for

PARTS = (b'{"alg":"HS256","typ":"JWT"}', b'{"export":7}', b"the-signature-of-a-made-up-name")
NAME = "7" if CONTROL else ".".join(base64.urlsafe_b64encode(part).decode().rstrip("=") for part in PARTS)
done, questions = {}, []


def handle(r):
    if r.path == "/resolve":
        questions.append(json.loads(r.body)["operation"])
        # Each export keeps its own attempts.
        found = r.headers["Rootfence-Resolve"] in done.get(questions[-1], ())
        r.reply(200, {"outcome": "committed", "finished": True} if found else {"outcome": "failed"})
    else:
        done.setdefault(f"{r.command} {r.path}", []).append(r.headers["Rootfence-Attempt"])
        r.close_connection = True


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        root, token = c.agent()
        c.send(token, "POST", f"/exports/{NAME}/send", "k1", b"{}")
        wait_for(lambda: questions, 20, "the resolver was not asked")
        need(c.revoke(root, "20s"), "the revoke is pending")
        return questions[
            0
        ] not in done, f"the API acted once; the resolver was asked about {questions[0]}; {c.verdict(root)}"


run(main)
