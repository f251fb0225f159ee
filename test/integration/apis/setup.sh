#!/usr/bin/env bash
# Installs Meilisearch from conda-forge, in .venv. The tests start a server of their own.
set -euo pipefail
cd "$(dirname "$0")"

bash ../http/setup.sh
command -v npm >/dev/null || { echo "npm is missing; install Node.js 20.15 or later and run this again" >&2; exit 1; }
[ -x .venv/bin/meilisearch ] && exit 0
command -v micromamba >/dev/null || { echo "micromamba is missing; install it and run this again" >&2; exit 1; }
micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge meilisearch=1.5.1
