#!/usr/bin/env bash
# Installs Gitea and git from conda-forge, in .venv.
set -euo pipefail
cd "$(dirname "$0")"

[ -x .venv/bin/gitea ] && exit 0
command -v micromamba >/dev/null || { echo "micromamba is missing; install it and run this again" >&2; exit 1; }
micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge gitea=1.25.5
