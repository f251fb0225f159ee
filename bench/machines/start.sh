#!/usr/bin/env bash
# Starts, in the background, every node and edge that a directory from rootfence init places on this host.
# Give --bootstrap only the first time.
set -euo pipefail
if [[ $# -lt 3 || ${4:---bootstrap} != --bootstrap ]]; then
  echo "usage: $0 CLUSTER_DIR HOST LOG_DIR [--bootstrap]" >&2
  exit 2
fi
mkdir -p "$3"
for node in $(jq -r --arg host "//$2:" '[.nodes[] | select(.url | contains($host)).name] | unique[]' "$1/cluster.json"); do
  if [[ $# -gt 3 ]]; then
    rootfence bootstrap --config "$1/nodes/$node/node.json" >/dev/null
  fi
  rootfence serve --config "$1/nodes/$node/node.json" >>"$3/$node.log" 2>&1 &
  echo $! >"$3/$node.pid"
done
for edge in $(jq -r --arg host "//$2:" '.edges[]? | select(.url | contains($host)).name' "$1/cluster.json"); do
  rootfence edge --config "$1/edges/$edge/edge.json" >>"$3/$edge.log" 2>&1 &
  echo $! >"$3/$edge.pid"
done
