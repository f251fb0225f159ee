#!/usr/bin/env bash
# Lints, builds and tests the package, and builds the worker that test/integration/temporal runs.
set -euo pipefail
cd "$(dirname "$0")"
PATH="$PWD/node_modules/.bin:$PATH"

biome ci --error-on-warnings --config-path=../typescript/biome.json src test
rm -rf dist
tsc --project ../typescript
tsc
node --test dist/test/*.test.js
