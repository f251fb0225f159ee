# mark: fixed
"""`service add --shared` is interrupted when two of three sinks have their files. The operator goes back to the
directory's backup, runs `rotate reclaim`, and adds the service again. --control interrupts before any sink has them."""

import os
import shutil
import time

from deployed import CONTROL, Cluster, background, need, run, wait_for

ADD = ("service", "add", "notes", "--shared", "--handler", "generic")


def main():
    with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 3}], edges=0, dataDir="$DIR/data") as c:
        shutil.copytree(c.out + "/nodes", c.dir + "/machines")
        shutil.copytree(c.out, c.dir + "/backup")

        def use_machines():
            c.reload()
            for name in c.names:
                c.node[name]["config"] = f"{c.dir}/machines/{name}/node.json"

        def send_files(*names):
            for name in names:
                for file in ("keys.json", "node.json"):
                    shutil.copy(f"{c.out}/nodes/{name}/{file}", f"{c.dir}/machines/{name}")

        def is_written():
            with open(c.out + "/nodes/sink-2/node.json") as f:
                return "notes" in f.read()

        use_machines()
        c.restart(*c.names)
        c.launch("first", [c.program, *ADD], ROOTFENCE_CLUSTER=c.file)
        wait_for(is_written, 20, "the command wrote no files")
        send_files(*([] if CONTROL else ["sink-0", "sink-1"]))
        time.sleep(3)
        c.stop("first")

        shutil.rmtree(c.out)
        os.rename(c.dir + "/backup", c.out)
        code, said = c.run("rotate", "reclaim")
        if code != 0:
            return False, "reclaim was refused: " + said.strip().replace(c.dir, "")
        second = background(c.run, *ADD, timeout=40)
        wait_for(lambda: is_written() or not second.is_alive(), 20, "the command wrote no files")
        send_files(*c.names)
        # The rolling restart that reclaim asks for, with roots that end in its course.
        roots = []
        for name in reversed(c.names):
            c.restart(name)
            second.join(3)
            if not roots and second.result and second.result[0] == 0:
                use_machines()
                roots = [f"run-{n}" for n in range(9)]
                for root in roots:
                    need(c.commit("notes", c.carrier(root, "notes"), "k")[0] is None, "no effect")
                    need(c.revoke(root)[0] is None, "no acknowledgement")
                    wait_for(
                        lambda: c.must("Authority/GetCertificate", {"root": root, "epoch": 1})["final"], 9, "not final"
                    )
        second.join()
        if not roots:
            return False, "the service was not added: " + second.result[1][-200:].replace(c.dir, "")
        c.healthy()
        verdicts = []
        for root in roots:
            path = c.save("certificate", c.must("Authority/GetCertificate", {"root": root, "epoch": 1})["envelope"])
            verdicts.append(c.run("verify", path, "--trust", c.out + "/trust.json"))
        bad = [said.strip().replace(c.dir, "") for code, said in verdicts if code != 0]
        return bool(
            bad
        ), f"the cluster is healthy, and {len(bad)} of {len(roots)} final certificates do not verify {bad[:1]}"


run(main)
