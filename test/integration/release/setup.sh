#!/usr/bin/env bash
# Installs git and systemd-analyze, and the tools of the Python and TypeScript clients. The tests do not need systemd to run.
set -euo pipefail

if ! command -v git >/dev/null || ! command -v systemd-analyze >/dev/null; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends git systemd
fi
for other in python typescript; do bash "$(dirname "$0")/../$other/setup.sh"; done
