#!/usr/bin/env bash
# Lints, type-checks and tests the Python client. Needs Python 3.11 or later, ruff and mypy.
set -euo pipefail
cd "$(dirname "$0")"

# test/integration/python/setup.sh puts the tools here.
PATH="$PWD/.venv/bin:$PATH"
sources=(src tests ../../examples/python ../../test/integration/python ../../test/integration/hostile/holder)
ruff format --config pyproject.toml --check "${sources[@]}"
ruff check --config pyproject.toml "${sources[@]}"
mypy "${sources[@]}"
PYTHONPATH=src python3 -W error -m unittest discover -s tests
