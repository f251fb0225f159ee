#!/usr/bin/env bash
# Lints, type-checks and tests the TypeScript client. Run npm ci first.
set -euo pipefail
cd "$(dirname "$0")"
PATH="$PWD/node_modules/.bin:$PATH"

biome ci --error-on-warnings --config-path=biome.json . ../../examples/typescript ../../test/integration/{typescript,hostile}
rm -rf dist
tsc
node --test dist/test/*.test.js
