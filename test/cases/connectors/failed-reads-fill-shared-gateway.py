# mark: by-hand
"""Each of a root's 8,800 carriers makes a declared read that fails at a shared stdio process. Its next calls must run."""

import pathlib
import runpy
import sys

sys.argv.append("--shared-process")
runpy.run_path(str(pathlib.Path(__file__).with_name("failed-reads-fill-gateway.py")), run_name="__main__")
