# mark: fixed
"""As untraced-stop-is-acknowledged.py, but the incident's bundle is made while the store is down.
It needs $ROOTFENCE_0_6."""

import pathlib
import runpy
import sys

sys.argv.append("--bundle")
runpy.run_path(str(pathlib.Path(__file__).with_name("untraced-stop-is-acknowledged.py")))
