"""A node with a corrupt disk copies from its peers. Here one segment of its log has a bad sector, so reading it gives EIO
(by strace). With --control the same happens to its stores' tables, which the node does get over."""

import glob
import os
import sys

from nodes import Cluster, give_up

with Cluster() as c:
    c.commit(c.carrier("run"), "key")[0] is None or give_up("no effect")
    c.stop("sink-0")
    bad = (
        glob.glob(c.data("sink-0", "stores", "*", "*.sst"))
        if "--control" in sys.argv
        else sorted(glob.glob(c.data("sink-0", "log", "*")))[-1:]
    )
    faults = ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO" + ":when=1" * ("--control" in sys.argv)]
    ends = []
    for _ in range(2):
        c.start(
            "sink-0",
            prefix=["strace", "-D", "-qq", "-f", "-o", os.devnull, *[x for p in bad for x in ("-P", p)], *faults],
        )
        if c.ready("sink-0", seconds=15):
            print("the node caught up;", c.log("sink-0").count("the store is damaged"), "times it set a store aside")
            sys.exit(0)
        ends.append(c.procs["sink-0"].poll())
        c.kill("sink-0")
    print(f"two starts ended with {ends}:", c.log("sink-0").splitlines()[-1][-90:])
    sys.exit(1)
