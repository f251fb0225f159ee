# mark: fixed
"""A confirmation must not pass an acknowledged suspension. The gateway holds it for most of --timeout, which is short here."""

import pathlib
import runpy
import sys

sys.argv.append("--short-timeout")
runpy.run_path(
    str(pathlib.Path(__file__).with_name("confirmation-passes-acknowledged-suspension.py")), run_name="__main__"
)
