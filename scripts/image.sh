#!/usr/bin/env bash
# Builds the OCI image into a directory, by default dist/image. Further arguments are its architectures. Needs only Go.
set -euo pipefail

checkout=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$checkout/dist/image}"
out=$(cd "${1:-$checkout/dist/image}" && pwd)
architectures=${*:2}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$checkout"
source scripts/common.sh

for architecture in ${architectures:-amd64 arm64}; do (
  export CGO_ENABLED=0 GOOS=linux GOARCH=$architecture
  go build -trimpath -ldflags='-s -w' -o "$work/$GOARCH/usr/bin/rootfence" ./cmd/rootfence
  collect_licences "$work/$GOARCH/licenses"
  cp LICENSE "$work/$GOARCH/licenses"
) done
go -C deploy/image run . "${version#v}" "$out" "$work"/*
