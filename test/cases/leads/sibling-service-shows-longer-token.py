# mark: fixed
"""Two services share an OAuth client, whose tokens differ in length, and their API quotes them."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--uneven")
runpy.run_path(str(Path(__file__).with_name("sibling-service-shows-oauth-token.py")))
