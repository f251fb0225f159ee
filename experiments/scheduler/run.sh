#!/usr/bin/env bash
# Runs one of this directory's workloads against each program, on a machine of 8 cores. The cluster gets 3 of them,
# so that a generator on the rest can overload it. journal/scheduler.md says where the patch for each program is.
set -euo pipefail
if [[ $# -lt 2 ]]; then
  echo "usage: $0 WORKLOAD PROGRAM..." >&2
  exit 2
fi
workload=$1
shift
scratch=$(mktemp -d)
dev=
trap '[[ -z $dev ]] || stop; rm -rf "$scratch"' EXIT

stop() {
  kill "$dev"
  wait "$dev" || true
  dev=
}

for program; do
  taskset -c 0-2 "$program" dev --dir "$scratch/cluster" --services payments,tickets >/dev/null 2>&1 &
  dev=$!
  until [[ -f $scratch/cluster/cluster.json ]]; do
    kill -0 "$dev"
    sleep 0.1
  done
  taskset -c 3-7 "$program" drill "$workload" --cluster "$scratch/cluster/cluster.json" \
    --report "$scratch/report.json" >&2 || true
  jq -c --arg program "${program##*/}" '{workload, $program, violations, measures}' "$scratch/report.json"
  stop
  rm -rf "${scratch:?}"/*
done
