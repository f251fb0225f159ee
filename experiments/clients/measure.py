"""Times calls through a proxy, with and without the SDKs. Run it from the repository's root, with the program in ROOTFENCE.

    python3 experiments/clients/measure.py PYTHON CHECKOUT...

PYTHON has aiohttp and urllib3, and httpx if that is to be compared. Each checkout's SDKs are measured in turn, three times.
"""

import os
import pathlib
import subprocess
import sys

sys.path.insert(0, "test/cases/sdks")
from rig import main

HERE = pathlib.Path(__file__).resolve().parent


def measure(fence):
    from rootfence import CarrierSpec

    client, root = fence.root()
    python, *checkouts = sys.argv[1:]
    (fence.dir / "package.json").write_text('{"type": "module"}')
    for n, checkout in enumerate(checkouts):
        argv = ["node_modules/.bin/tsc", "--outDir", fence.dir / f"sdk{n}", "--noCheck"]
        subprocess.run(argv, cwd=f"{checkout}/sdk/typescript", check=True)
    for turn in range(3):
        for n, checkout in enumerate(checkouts):
            [worker] = client.spawn(root, CarrierSpec(f"{turn} {n}", ["orders", "payments"]))
            env = os.environ | {
                "NODE": fence.url, "PROXY": fence.proxy, "TOKEN": worker.token, "NODE_EXTRA_CA_CERTS": fence.ca,
                "PYTHONPATH": f"{checkout}/sdk/python/src", "SDK": str(fence.dir / f"sdk{n}/src/index.js"),
            }  # fmt: skip
            print(f"turn {turn + 1}, {checkout}: median ms, CPU ms, calls a second", flush=True)
            subprocess.run([python, HERE / "calls.py"], env=env, check=True)
            subprocess.run(["node", HERE / "calls.mjs"], env=env, check=True)
    return False, f"the API got {len(fence.api.done)} requests"


main(measure)
