# mark: fixed
"""As partial-stop-is-shown-acknowledged.py, but the planner's birth root is live, and so has a stop of its own.
It needs $ROOTFENCE_0_6."""

import pathlib
import runpy
import sys

sys.argv.append("--birth-lives")
runpy.run_path(str(pathlib.Path(__file__).with_name("partial-stop-is-shown-acknowledged.py")))
