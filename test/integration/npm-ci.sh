#!/usr/bin/env bash
# Runs `npm ci` in a folder, with these flags, unless it has already installed the same packages there.
set -euo pipefail
cd "$1"
shift

wanted=$(cat package.json package-lock.json <(node --version) | cksum)
[[ "$(cat node_modules/.installed 2>/dev/null)" == "$wanted" ]] && exit
npm ci --no-audit --no-fund "$@"
echo "$wanted" >node_modules/.installed
