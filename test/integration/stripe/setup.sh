#!/usr/bin/env bash
# Installs Stripe's client for Node.js, and builds Stripe's mock of its API.
set -euo pipefail
cd "$(dirname "$0")"

command -v npm >/dev/null || { echo "npm is missing; install Node.js 20.15 or later and run this again" >&2; exit 1; }
bash ../npm-ci.sh . --engine-strict --ignore-scripts
GOBIN=$PWD/bin go install github.com/stripe/stripe-mock@v0.208.0
