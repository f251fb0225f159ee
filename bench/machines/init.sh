#!/usr/bin/env bash
# Writes DIR/cluster from DIR/description.json, and lists the upstreams in its cluster file for the drill.
set -euo pipefail
dir=${1:?usage: $0 DIR}
rootfence init "$dir/description.json" --out "$dir/cluster" >/dev/null
listed=$(jq --slurpfile d "$dir/description.json" \
  '.upstreams = [$d[0].services[] | select(.external)
    | {service: .name, address: (.upstream | ltrimstr("http://"))}]' \
  "$dir/cluster/cluster.json")
echo "$listed" >"$dir/cluster/cluster.json"
