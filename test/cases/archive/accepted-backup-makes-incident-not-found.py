# mark: fixed
"""As old-loss-makes-incident-not-found.py, but the loss is accepted after the packs were written, with a backup that
has them all."""

import pathlib
import runpy
import sys

sys.argv.append("--backup")
runpy.run_path(str(pathlib.Path(__file__).with_name("old-loss-makes-incident-not-found.py")))
