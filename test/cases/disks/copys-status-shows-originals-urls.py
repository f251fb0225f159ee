# mark: fixed
"""`status` of a copy that was moved with --offline must not say that the original's addresses are its own nodes, and up.
The original is stopped. --control finishes the move first."""

from contextlib import closing

from copies import *

with Cluster() as c, closing(copy_of(c)) as other:
    other.is_ready or give_up("the copy did not start")
    c.kill(*c.names)
    for move in other.moves * CONTROL:
        other.must_run(*move)
    code, said = other.run("status")
    wrong = [n for n in c.names if c.node[n]["url"] in said]
    saw = f"the copy's status exits {code}, and has the stopped original's URL for {len(wrong)} of {len(c.names)} nodes"
    finish([saw] * bool(wrong and code == 0), saw)
