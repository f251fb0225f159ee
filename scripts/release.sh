#!/usr/bin/env bash
# Builds the release archives and their checksums into a directory, by default dist. Needs Go, git, tar and gzip.
set -euo pipefail

checkout=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$checkout/dist}"
out=$(cd "${1:-$checkout/dist}" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$checkout"

version=v$(sed -n 's/^const Version = "\(.*\)"$/\1/p' internal/base/release/release.go)
tags=$(git tag --list 'v[0-9]*' --points-at HEAD)
if [[ $tags != "$version" && -n $tags$(git tag --list "$version") ]]; then
  echo "The code says $version, and the tags disagree. Give each release its own number in internal/base/release." >&2
  exit 1
fi

# The licences of the libraries in the program ask to travel with it.
collect_licences() {
  local module dir
  go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/rootfence | sort -u |
    while read -r module dir; do
      mkdir -p "$1/$module"
      find "$dir" -maxdepth 1 -type f \( -iname 'LICEN[CS]E*' -o -iname 'COPYING*' -o -iname 'NOTICE*' \) -exec install -m 644 {} "$1/$module" \;
    done
}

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
