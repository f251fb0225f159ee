#!/usr/bin/env bash
# Installs the official TypeScript client and file server, MCP's conformance suite and the type checker.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v node >/dev/null || ! command -v npm >/dev/null; then
  apt-get update -qq
  apt-get install -y -qq nodejs npm
fi
if [ "$(node -p 'parseInt(process.versions.node)')" -lt 20 ]; then
  echo "The official MCP client needs Node.js 20, and this is $(node --version); put a newer one on PATH." >&2
  exit 1
fi
bash ../npm-ci.sh ../../../examples/mcp
bash ../npm-ci.sh . --ignore-scripts --loglevel error

# The conformance suite needs Node.js 22. The test looks for it here first.
if [ "$(node -p 'parseInt(process.versions.node)')" -lt 22 ] && [ ! -x node_modules/.node/bin/node ]; then
  if ! command -v micromamba >/dev/null; then
    echo "MCP's conformance suite needs Node.js 22; put it, or micromamba to install it, on PATH." >&2
    exit 1
  fi
  micromamba create --quiet --yes --prefix "$PWD/node_modules/.node" --channel conda-forge nodejs=22
fi
