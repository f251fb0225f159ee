#!/usr/bin/env bash
# Writes a cluster and a workload for one, two or four quarters of workloads/fleet.json.
# The hosts have 8 cores each, and take turns at three zones. The upstreams are HOST:PORT.
set -euo pipefail
if [[ $# -lt 8 || $1 != [124] ]]; then
  echo "usage: $0 1|2|4 OUT_DIR DATA_DIR MAIL_UPSTREAM JOBS_UPSTREAM HOST HOST HOST..." >&2
  exit 2
fi
quarters=$1 out=$2 data=$3 mail=$4 jobs=$5
shift 5
mkdir -p "$out"

# Each service has sinks in proportion to its load, in threes: 51, 102 and 204 in all.
jq -n --arg quarters "$quarters" --arg data "$data" --arg mail "$mail" --arg jobs "$jobs" '
  {"1": [4, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1],
   "2": [9, 5, 4, 3, 2, 2, 2, 2, 2, 1, 1, 1],
   "4": [18, 9, 9, 7, 4, 4, 3, 3, 3, 3, 3, 2]}[$quarters] as $partitions
  | ([{name: "payments", handler: "payments"}, {name: "tickets", handler: "tickets"}]
    + [{name: "mail", upstream: $mail}, {name: "jobs", upstream: $jobs} | . + {external: true, handler: "upstream"}]
    + [range(4; 12) | {name: "service\(.)", handler: "generic"}]) as $services
  | {version: 1, dataDir: $data, authorityNodes: ($ARGS.positional | length),
     machines: [$ARGS.positional | to_entries[] | {host: .value, zone: "zone-\(.key % 3)", cores: 8}],
     services: [range(12) | $services[.] + {partitions: $partitions[.], nodes: (3 * $partitions[.])}]}
' --args "$@" >"$out/description.json"

"$(dirname "$0")/init.sh" "$out"

# The storm keeps its size, so that a revoke's cost can be compared between sizes.
jq --argjson quarters "$quarters" --argjson machines $# \
  '.roots *= $quarters / 4 | .effects_per_second *= $quarters / 4 | .machines = $machines' \
  "$(dirname "$0")/../../workloads/fleet.json" >"$out/workload.json"
