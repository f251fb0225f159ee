# mark: open
"""As seal-names-no-person.py, but people have settled 100 permits of that root before."""

import pathlib
import runpy
import sys

sys.argv.append("--many")
runpy.run_path(str(pathlib.Path(__file__).with_name("seal-names-no-person.py")))
