# mark: open
"""As restore-forces-rebound-carriers-stop.py, but 0.6.0 made the stops. It needs $ROOTFENCE_0_6."""

import pathlib
import runpy
import sys

sys.argv.append("--older")
runpy.run_path(str(pathlib.Path(__file__).with_name("restore-forces-rebound-carriers-stop.py")))
