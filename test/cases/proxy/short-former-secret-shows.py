# mark: fixed
"""A secret of 11 bytes is replaced, and the API quotes it."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--short")
runpy.run_path(str(Path(__file__).with_name("unrecorded-secret-shows.py")))
