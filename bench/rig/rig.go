// Package rig is what the comparisons with other designs share: the drill's
// live traffic without the product's client, and the way that a run reports.
package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/internal/dev/drill/load"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// Traffic draws a workload's live effects. It is safe for concurrent use.
type Traffic struct {
	*workload.Workload
	roots, carriers, services load.Zipf
}

// ReadTraffic reads a workload file, of which it uses the fleet's size, the skews and the payload's size.
func ReadTraffic(path string) (*Traffic, error) {
	w, err := workload.Read(path)
	if err != nil {
		return nil, err
	}
	if w.PayloadBytes.Low != w.PayloadBytes.High || w.Roots == 0 || w.CarriersPerRoot == 0 {
		return nil, fmt.Errorf("%s needs roots, carriers and payloads of one size, as in workloads/throughput.json",
			path)
	}
	return &Traffic{
		Workload: w,
		roots:    load.NewZipf(w.Roots, w.RootSkew),
		carriers: load.NewZipf(w.CarriersPerRoot, w.CarrierSkew),
		services: load.NewZipf(w.Services, w.ServiceSkew),
	}, nil
}

// Random returns the choices of one sender.
func (t *Traffic) Random(sender int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(t.Seed), uint64(sender)))
}

// Draw returns the ranks, from 0, of an effect's root, carrier and service.
func (t *Traffic) Draw(rng *rand.Rand) (root, carrier, service int) {
	return t.roots.Draw(rng, t.Roots), t.carriers.Draw(rng, t.CarriersPerRoot), t.services.Draw(rng, t.Services)
}

// Fill makes a payload that does not compress.
func Fill(rng *rand.Rand, payload []byte) {
	var bits uint64
	for i := range payload {
		if i%8 == 0 {
			bits = rng.Uint64()
		}
		payload[i], bits = byte(bits), bits>>8
	}
}

// LoadAverage returns the machine's load over the last minute, which says how far to trust a figure.
func LoadAverage() measure.Value {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return measure.Unmeasured()
	}
	average, err := fs.LoadAvg()
	if err != nil {
		return measure.Unmeasured()
	}
	return measure.Value(average.Load1)
}

// Main runs a measurement and prints its report as one line of JSON. An
// interrupt ends the context, so that the run can clean up. A run that fails prints no figures.
func Main(run func(context.Context) (report any, err error)) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	report, err := run(ctx)
	stop()
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(report)
	}
	if err != nil {
		slog.Error("the run failed", "error", err)
		os.Exit(1)
	}
}
