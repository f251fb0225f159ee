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
	duration                 time.Duration
	workers, batch, hotCount int
	useCopy, useTLS          bool
}

type report struct {
	Server  string `json:"server"`
	Workers int    `json:"workers"`
	Batch   int    `json:"batch"`
	Copy    bool   `json:"copy"`
	TLS     bool   `json:"tls_between_servers"`

	Seconds         float64       `json:"duration_s"`
	Effects         int64         `json:"effects"`
	Rate            float64       `json:"effects_per_second"`
	ReplayedRate    float64       `json:"replayed_effects_per_second"`
	BatchP50        measure.Value `json:"batch_p50_ms"`
	BatchP99        measure.Value `json:"batch_p99_ms"`
	CPU             float64       `json:"cpu_us_per_effect"`
	StoredBytes     float64       `json:"stored_bytes_per_effect_each_replica"`
	LogBytes        float64       `json:"log_bytes_per_effect_each_replica"`
	HotEffects      int           `json:"hot_root_effects"`
	HotFence        float64       `json:"hot_root_fence_ms"`
	HotAccounted    float64       `json:"hot_root_accounted_ms"`
	HotVacuumed     float64       `json:"hot_root_accounted_after_vacuum_ms"`
	AccountsChecked int           `json:"accounts_checked"`
	LoadBefore      measure.Value `json:"load_average_before"`
}

func main() {
	var o options
	flag.StringVar(&o.bin, "bin", "", "PostgreSQL's bin directory (default: found on PATH or under /usr/lib/postgresql)")
	flag.StringVar(&o.workload, "workload", "workloads/throughput.json", "the drill's workload whose traffic is sent")
	flag.DurationVar(&o.duration, "duration", 0, "length of the timed load (default: the workload's)")
	flag.IntVar(&o.workers, "workers", 16, "connections, each with one batch in flight")
	flag.IntVar(&o.batch, "batch", 1000, "effects in a batch")
	flag.IntVar(&o.hotCount, "hot-root", 1_000_000, "effects behind the root whose revoke is timed")
	flag.BoolVar(&o.useCopy, "copy", true, "try COPY first; it fails for a batch with a replay or a revoked root")
	flag.BoolVar(&o.useTLS, "tls", true, "use TLS between the servers")
	flag.Parse()
	rig.Main(func(ctx context.Context) (any, error) { return run(ctx, o) })
}

func run(ctx context.Context, o options) (_ *report, err error) {
	if o.workers < 1 || o.workers > maxWorkers || o.batch < 1 || o.batch > maxBatch || o.hotCount < 1 || o.duration < 0 {
		return nil, fmt.Errorf("give 1 to %d workers, a batch of 1 to %d, and a positive -hot-root and -duration", maxWorkers, maxBatch)
	}
	traffic, err := rig.ReadTraffic(o.workload)
	if err != nil {
		return nil, err
	}
	if o.duration == 0 {
		o.duration = traffic.Duration.Duration()
	}
	r := &report{Workers: o.workers, Batch: o.batch, Copy: o.useCopy, TLS: o.useTLS, HotEffects: o.hotCount, LoadBefore: rig.LoadAverage()}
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
	for _, phase := range []struct {
		name string
		run  func(context.Context, *report) error
	}{{"throughput", b.throughput}, {"hot root", b.hotRoot}, {"racing revokes", b.race}, {"audit", b.audit}} {
		slog.Info("starting", "phase", phase.name)
		if err := phase.run(ctx, r); err != nil {
			return nil, fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return r, nil
}
