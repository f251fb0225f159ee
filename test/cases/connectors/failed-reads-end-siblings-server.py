# mark: by-hand
"""Each of a root's 8,800 carriers makes a declared read that fails at a stdio server. A sibling must keep its process."""

import pathlib
import runpy
import sys

sys.argv.append("--sibling")
runpy.run_path(str(pathlib.Path(__file__).with_name("failed-reads-fill-gateway.py")), run_name="__main__")
