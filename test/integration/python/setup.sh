#!/usr/bin/env bash
# Installs Python and its tools into sdk/python/.venv. They come from conda-forge, since Debian 12 has no ruff.
set -euo pipefail
cd "$(dirname "$0")/../../../sdk/python"

command -v jq >/dev/null || { apt-get update -qq && apt-get install -y -qq jq; }
packages=(python=3.11 mypy=2.3 ruff=0.16 python-build setuptools pip urllib3=2.8 aiohttp=3.14)
[[ "$(cat .venv/packages 2>/dev/null)" == "${packages[*]}" ]] && exit
command -v micromamba >/dev/null || { echo "micromamba is missing; install it and run this again" >&2; exit 1; }
rm -rf .venv
micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge "${packages[@]}"
echo "${packages[*]}" >.venv/packages
