#!/usr/bin/env bash
# Installs the TypeScript client's tools. Debian 12's own Node.js is too old for them.
set -euo pipefail
cd "$(dirname "$0")/../../../sdk/typescript"

command -v jq >/dev/null || { apt-get update -qq && apt-get install -y -qq jq; }
command -v npm >/dev/null || { echo "npm is missing; install Node.js 20.15 or later and run this again" >&2; exit 1; }
bash ../../test/integration/npm-ci.sh . --engine-strict --ignore-scripts
