// Command postgres measures tuned, batched PostgreSQL on rootfence's job, with
// rootfence's durability: three servers, and no answer before two have synced.
//
// It starts the servers, checks every answer and what is stored, removes the
// servers and prints one line of JSON. README.md says what favours which side.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"time"

	"github.com/rootfence/rootfence/bench/rig"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
)

type options struct {
	bin, workload            string
	duration, linger         time.Duration
	rate                     float64
	workers, batch, hotCount int
	useCopy, useTLS          bool
}

type report struct {
	Server  string `json:"server"`
	Workers int    `json:"workers"`
	Batch   int    `json:"batch"`
	Copy    bool   `json:"copy"`
	TLS     bool   `json:"tls_between_servers"`

	*stormFigures

	Seconds         float64       `json:"duration_s"`
	Effects         int64         `json:"effects"`
	Rate            float64       `json:"effects_per_second"`
	ReplayedRate    float64       `json:"replayed_effects_per_second"`
	BatchP50        measure.Value `json:"batch_p50_ms,omitzero"`
	BatchP99        measure.Value `json:"batch_p99_ms,omitzero"`
	CPU             float64       `json:"cpu_us_per_effect"`
	StoredBytes     float64       `json:"stored_bytes_per_effect_each_replica"`
	LogBytes        float64       `json:"log_bytes_per_effect_each_replica"`
	HotEffects      int           `json:"hot_root_effects,omitzero"`
	HotFence        float64       `json:"hot_root_fence_ms,omitzero"`
	HotAccounted    float64       `json:"hot_root_accounted_ms,omitzero"`
	HotVacuumed     float64       `json:"hot_root_accounted_after_vacuum_ms,omitzero"`
	AccountsChecked int           `json:"accounts_checked"`
	LoadBefore      measure.Value `json:"load_average_before"`
}

func main() {
	var o options
	flag.StringVar(&o.bin, "bin", "",
		"PostgreSQL's bin directory (default: found on PATH or under /usr/lib/postgresql)")
	flag.StringVar(&o.workload, "workload", "workloads/throughput.json", "the drill's workload whose traffic is sent")
	flag.DurationVar(&o.duration, "duration", 0, "length of the timed load (default: the workload's)")
	flag.Float64Var(&o.rate, "rate", 0, "open the loop: offer this many effects a second, with the workload's storms")
	flag.DurationVar(&o.linger, "linger", 2*time.Millisecond,
		"with -rate, the least time between a connection's batches")
	flag.IntVar(&o.workers, "workers", 16, "connections, each with one batch in flight")
	flag.IntVar(&o.batch, "batch", 1000, "effects in a batch; with -rate, the most")
	flag.IntVar(&o.hotCount, "hot-root", 1_000_000, "effects behind the root whose revoke is timed")
	flag.BoolVar(&o.useCopy, "copy", true, "try COPY first; it fails for a batch with a replay or a revoked root")
	flag.BoolVar(&o.useTLS, "tls", true, "use TLS between the servers")
	flag.Parse()
	rig.Main(func(ctx context.Context) (any, error) { return run(ctx, o) })
}

func run(ctx context.Context, o options) (_ *report, err error) {
	if o.workers < 1 || o.workers > maxWorkers || o.batch < 1 || o.batch > maxBatch {
		return nil, fmt.Errorf("give 1 to %d workers, and a batch of 1 to %d", maxWorkers, maxBatch)
	}
	if o.hotCount < 1 || o.duration < 0 || o.rate < 0 {
		return nil, errors.New("-hot-root, -duration and -rate must be positive")
	}
	traffic, err := rig.ReadTraffic(o.workload)
	if err != nil {
		return nil, err
	}
	if o.duration == 0 {
		o.duration = traffic.Duration.Duration()
	}
	r := &report{Workers: o.workers, Batch: o.batch, Copy: o.useCopy, TLS: o.useTLS, LoadBefore: rig.LoadAverage()}
	servers, err := startCluster(ctx, o.bin, o.useTLS)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, servers.close()) }()
	r.Server = servers.admin.PgConn().ParameterStatus("server_version")

	b, err := newBench(ctx, o, traffic, servers)
	if err != nil {
		return nil, err
	}
	defer b.close()
	type phase struct {
		name string
		run  func(context.Context, *report) error
	}
	phases := []phase{{"closed loop", b.closedLoop}, {"hot root", b.hotRoot}}
	if o.rate > 0 {
		phases = []phase{{"open loop", b.openLoop}}
	}
	for _, phase := range append(phases, phase{"racing revokes", b.race}, phase{"audit", b.audit}) {
		slog.Info("starting", "phase", phase.name)
		if err := phase.run(ctx, r); err != nil {
			return nil, fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return r, nil
}
