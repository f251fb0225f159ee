#!/usr/bin/env bash
# Grows a service from one partition to four under load, onto nine new nodes, and writes the drill's report.
# Each of the service's twelve nodes has one core to itself, and so stands for a machine. The authority
# has one more, and the drill has five. Needs rootfence on PATH, jq, taskset, and 18 cores from FIRST_CORE on.
set -euo pipefail
report=${1:?usage: $0 REPORT [FIRST_CORE]}
first=${2:-0}
workload=$(dirname "$0")/../../workloads/grow.json
dir=$(mktemp -d)
trap 'kill $(jobs -pr); wait; rm -rf "$dir"' EXIT
export ROOTFENCE_CLUSTER=$dir/cluster/cluster.json

serve() { taskset -c $((first + $2)) rootfence serve --config "$dir/cluster/nodes/$1/node.json" 2>"$dir/$1.log" & }
await_health() { timeout 60 sh -c 'until rootfence status >/dev/null 2>&1; do sleep 0.2; done'; }

jq -n --arg data "$dir/data" '{version: 1, dataDir: $data, machines: [{host: "127.0.0.1"}],
  services: [{name: "payments", handler: "payments", isolated: true}]}' >"$dir/description.json"
rootfence init "$dir/description.json" --out "$dir/cluster" >/dev/null
for n in 0 1 2; do
  for node in authority-$n payments-$n; do
    rootfence bootstrap --config "$dir/cluster/nodes/$node/node.json" >/dev/null
  done
  serve authority-$n 12
  serve payments-$n $n
done
await_health
for n in $(seq 3 11); do
  rootfence node add "payments-$n" --like payments-0 --host 127.0.0.1 >/dev/null
  serve "payments-$n" "$n"
done
await_health

# The workload's own growth would stay on the first three nodes.
jq 'del(.growths)' "$workload" >"$dir/workload.json"
start=$(($(date +%s) + 6))
{
  sleep $((start + $(jq '.growths[0].at_s' "$workload") - $(date +%s)))
  rootfence service grow payments --partitions 4 --node "$(seq -s, -f 'payments-%g' 3 11)"
} &
taskset -c $((first + 13))-$((first + 17)) rootfence drill "$dir/workload.json" --cluster "$ROOTFENCE_CLUSTER" \
  --in-flight "${IN_FLIGHT:-2000}" --start-at "$(date -u -d "@$start" +%FT%TZ)" --report "$report"
jq -r 'def rate(a; b): [.series[a:b][].live] | add / length | round;
  "effects a second: \(rate(5; 15)) from one partition, and \(rate(28; 38)) by new roots from four"' "$report"
