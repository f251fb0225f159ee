#!/usr/bin/env bash
# Lints, type-checks and builds the package, and the worker that test/integration/temporal runs.
set -euo pipefail
cd "$(dirname "$0")"
PATH="$PWD/node_modules/.bin:$PATH"

biome ci --error-on-warnings --config-path=../typescript/biome.json src test
rm -rf dist
tsc --project ../typescript
tsc
