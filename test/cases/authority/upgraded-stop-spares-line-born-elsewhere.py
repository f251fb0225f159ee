# mark: fixed
"""As upgraded-stop-spares-moved-grandchild.py, but the descendant and its parent were born under a root that the
planner never had. It needs $ROOTFENCE_0_6."""

import pathlib
import runpy
import sys

sys.argv.append("--elsewhere")
runpy.run_path(str(pathlib.Path(__file__).with_name("upgraded-stop-spares-moved-grandchild.py")))
