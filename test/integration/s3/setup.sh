#!/usr/bin/env bash
# Installs SeaweedFS from conda-forge, in .venv. The tests start a server of their own.
set -euo pipefail
cd "$(dirname "$0")"

command -v jq >/dev/null || { apt-get update -qq && apt-get install -y -qq jq; }
command -v npm >/dev/null || { echo "npm is missing; install Node.js 20.15 or later and run this again" >&2; exit 1; }
[ -x .venv/bin/weed ] && exit 0
command -v micromamba >/dev/null || { echo "micromamba is missing; install it and run this again" >&2; exit 1; }
micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge seaweedfs=4.18
