#!/usr/bin/env bash
# Writes a cluster with default settings for a workload's services. The hosts have 8 cores each, and take turns
# at three zones. The upstream of service N is at UPSTREAM_HOST, on port 7300 + N.
set -euo pipefail
if [[ $# -lt 7 ]]; then
  echo "usage: $0 WORKLOAD OUT_DIR DATA_DIR UPSTREAM_HOST HOST HOST HOST..." >&2
  exit 2
fi
workload=$1 out=$2 data=$3 upstream=$4
shift 4
mkdir -p "$out"
cp "$workload" "$out/workload.json"

jq --arg data "$data" --arg upstream "$upstream" '
  (.external_services + .slow_services // []) as $external
  | {version: 1, dataDir: $data,
     machines: [$ARGS.positional | to_entries[] | {host: .value, zone: "zone-\(.key % 3)", cores: 8}],
     services: [range(.services) as $n
       | {name: (["payments", "tickets", "mail", "jobs"][$n] // "service\($n)")}
       + if $external | index($n) then {external: true, handler: "upstream", upstream: "\($upstream):\(7300 + $n)"}
         else {handler: (["payments", "tickets"][$n] // "generic")} end]}
' "$workload" --args "$@" >"$out/description.json"
"$(dirname "$0")/init.sh" "$out"
