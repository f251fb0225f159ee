# mark: fixed
"""As stops-incident-takes-strangers.py, but the stop is made with `revoke --carrier`."""

import pathlib
import runpy
import sys

sys.argv.append("--command")
runpy.run_path(str(pathlib.Path(__file__).with_name("stops-incident-takes-strangers.py")))
