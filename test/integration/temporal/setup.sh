#!/usr/bin/env bash
# Installs Temporal's command line, which contains a server, from conda-forge, in .venv.
# It also installs Temporal's TypeScript SDK, and the tools of both TypeScript packages.
set -euo pipefail
cd "$(dirname "$0")"

bash ../typescript/setup.sh
bash ../npm-ci.sh ../../../sdk/temporal --engine-strict --ignore-scripts

[ -x .venv/bin/temporal ] && exit 0
command -v micromamba >/dev/null || { echo "micromamba is missing; install it and run this again" >&2; exit 1; }
micromamba create --yes --quiet --prefix "$PWD/.venv" --channel conda-forge temporalio-cli=1.7.0
