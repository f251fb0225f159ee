#!/usr/bin/env bash
# Installs Chromium, its driver, the type checker and the linter.
set -euo pipefail
cd "$(dirname "$0")"

if ! command -v chromium >/dev/null || ! command -v certutil >/dev/null; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends chromium fonts-inter libnss3-tools
fi
command -v npm >/dev/null || { echo "npm is missing; install Node.js 20.15 or later and run this again" >&2; exit 1; }
bash ../npm-ci.sh . --engine-strict --ignore-scripts
