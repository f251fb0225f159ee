# mark: fixed
"""As stop-keeps-root-out-of-later-incident.py, but the stop is made with `revoke --carrier`."""

import pathlib
import runpy
import sys

sys.argv.append("--command")
runpy.run_path(str(pathlib.Path(__file__).with_name("stop-keeps-root-out-of-later-incident.py")))
