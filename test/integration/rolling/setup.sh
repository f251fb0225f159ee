#!/usr/bin/env bash
# Installs git. The test builds the last release from this repository's history.
set -euo pipefail

if ! command -v git >/dev/null; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends git
fi
