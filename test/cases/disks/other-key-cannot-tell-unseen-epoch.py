# mark: open
"""As other-key-cannot-repeat-unseen-revoke.py, but the root has a second epoch by the time of the repeat."""

import pathlib
import runpy
import sys

sys.argv.append("--renewed")
runpy.run_path(str(pathlib.Path(__file__).with_name("other-key-cannot-repeat-unseen-revoke.py")))
