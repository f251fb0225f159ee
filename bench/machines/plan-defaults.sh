#!/usr/bin/env bash
# Writes a cluster with default settings for a workload's services. The hosts have 8 cores each, and take turns
# at three zones. The upstream of service N is on port 7300 + N, at the UPSTREAM_HOSTS in turn.
# A workload with an archive needs its location in ARCHIVE.
set -euo pipefail
if [[ $# -lt 7 ]]; then
  echo "usage: $0 WORKLOAD OUT_DIR DATA_DIR UPSTREAM_HOST[,...] HOST HOST HOST..." >&2
  exit 2
fi
workload=$1 out=$2 data=$3 upstream=$4
shift 4
mkdir -p "$out"
# The drill checks only an archive that it has set up itself.
jq 'del(.archive_after_s)' "$workload" >"$out/workload.json"

jq --arg data "$data" --arg upstream "$upstream" '
  (.external_services + .slow_services // []) as $external | (.proxy_services // []) as $proxied
  | ($upstream | split(",")) as $upstreams
  | {version: 1, dataDir: $data,
     machines: [$ARGS.positional | to_entries[] | {host: .value, zone: "zone-\(.key % 3)", cores: 8}],
     services: [range(.services) as $n
       | "\($upstreams[$n % ($upstreams | length)]):\(7300 + $n)" as $address
       | {name: (["payments", "tickets", "mail", "jobs"][$n] // "service\($n)")}
       + if $proxied | index($n) then {handler: "http", external: true,
                                       upstream: "http://\($address)", resolver: "http://\($address)/resolve"}
         elif $external | index($n) then {handler: "upstream", external: true, upstream: $address}
         else {handler: (["payments", "tickets"][$n] // "generic")} end]}
  + if .archive_after_s then
      {archive: {location: (env.ARCHIVE // error("set ARCHIVE")), afterMs: (1000 * .archive_after_s)}}
    else {} end
' "$workload" --args "$@" >"$out/description.json"
"$(dirname "$0")/init.sh" "$out"
