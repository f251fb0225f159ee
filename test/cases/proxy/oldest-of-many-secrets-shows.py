# mark: by-hand
"""A secret is replaced 60 times, the proxies restart, and the API quotes all of them."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--many")
runpy.run_path(str(Path(__file__).with_name("unrecorded-secret-shows.py")))
