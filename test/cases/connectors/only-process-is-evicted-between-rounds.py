# mark: fixed
"""The only stdio process has answered input_required, and another root needs its place. The second round must still run."""

import pathlib
import runpy
import sys

sys.argv.append("--one-process")
runpy.run_path(str(pathlib.Path(__file__).with_name("eviction-between-rounds-uses-up-key.py")), run_name="__main__")
