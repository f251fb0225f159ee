#!/bin/sh
# The table needs PostgreSQL, Python and Node.js.
set -eu
for other in postgres python typescript; do bash "$(dirname "$0")/../$other/setup.sh"; done
