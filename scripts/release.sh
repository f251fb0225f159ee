#!/usr/bin/env bash
# Builds the release archives and their checksums into a directory, by default dist. Needs Go, git, tar and gzip.
set -euo pipefail

checkout=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$checkout/dist}"
out=$(cd "${1:-$checkout/dist}" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$checkout"

source scripts/common.sh
tags=$(git tag --list 'v[0-9]*' --points-at HEAD)
if [[ $tags != "$version" && -n $tags$(git tag --list "$version") ]]; then
  echo "The code says $version, and the tags disagree. Give each release its own number in internal/base/release." >&2
  exit 1
fi

archives=()
for target in linux/amd64 linux/arm64 darwin/amd64 darwin/arm64; do
  export CGO_ENABLED=0 GOOS=${target%/*} GOARCH=${target#*/}
  go build -buildvcs=true -trimpath -ldflags='-s -w' -o "$work/rootfence" ./cmd/rootfence
  name=rootfence_${version}_${GOOS}_${GOARCH}
  mkdir "$work/$name"
  mv "$work/rootfence" "$work/$name"
  # The manual links to the examples, the SDKs and the code, and its guides run them.
  git archive HEAD | tar -x -C "$work/$name"
  collect_licences "$work/$name/licenses"
  # Unpacked by root, the program must not belong to whoever has the builder's user id.
  tar --owner=0 --group=0 --numeric-owner -C "$work" -czf "$out/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
  echo "$out/$name.tar.gz"
done

cd "$out"
if command -v sha256sum >/dev/null; then sha256sum "${archives[@]}"; else shasum -a 256 "${archives[@]}"; fi >SHA256SUMS
echo "$out/SHA256SUMS"
