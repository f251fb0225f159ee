# mark: fixed
"""Two services share an OAuth client, and their API quotes its tokens in base64."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--base64")
runpy.run_path(str(Path(__file__).with_name("sibling-service-shows-oauth-token.py")))
