#!/usr/bin/env bash
# Builds bin/profile-guided/rootfence with profiles of the storm and of full throughput. Run it from the repository's root.
set -euo pipefail
out=bin/profile-guided
export CGO_ENABLED=0
go build -trimpath -o "$out/plain" ./cmd/rootfence
# A drill that misses a limit fails, but its profiles are good.
"$out/plain" drill workloads/storm.json --report "$out/storm.json" --profiles "$out/storm" || true
"$out/plain" drill workloads/throughput.json --colocate --in-flight 40000 --report "$out/most.json" --profiles "$out/most" || true
rm "$out"/{storm,most}/drill.pprof
go tool pprof -proto "$out"/{storm,most}/*.pprof >"$out/nodes.pgo"
go build -pgo "$out/nodes.pgo" -o "$out/rootfence" ./cmd/rootfence
