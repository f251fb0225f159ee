package drill

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
)

const busyWindow = measure.Window * time.Second

// scrape is one answer of a node's /metrics.
type scrape map[string]*dto.MetricFamily

func (t *target) scrape(ctx context.Context, node client.ClusterNode, limit time.Duration) (s scrape, err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err = t.get(ctx, node, "/metrics", func(body io.Reader) (err error) {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		s, err = parser.TextToMetricFamilies(body)
		return err
	})
	return s, err
}

// by returns a metric's values by one of its labels.
func (s scrape) by(metric, label string) map[string]float64 {
	values := map[string]float64{}
	for _, m := range s[metric].GetMetric() {
		key := ""
		if at := slices.IndexFunc(m.Label, func(l *dto.LabelPair) bool { return l.GetName() == label }); at >= 0 {
			key = m.Label[at].GetValue()
		}
		values[key] = cmp.Or(m.GetCounter().GetValue(), m.GetGauge().GetValue())
	}
	return values
}

// value returns a metric that has no labels, or 0.
func (s scrape) value(metric string) float64 { return s.by(metric, "")[""] }

// since returns what a node's groups, and its own actors, have done since an earlier scrape of the same process.
func (s scrape) since(before scrape, node string) (groups, actors []measure.Stretch) {
	const uptime, started = "rootfence_uptime_seconds_total", "process_start_time_seconds"
	length := s.value(uptime) - before.value(uptime)
	if before[uptime] == nil || length <= 0 || s.value(started) != before.value(started) {
		return nil, nil
	}
	rise := func(metric, label string) map[string]float64 {
		values, earlier := s.by(metric, label), before.by(metric, label)
		for key := range values {
			values[key] -= earlier[key]
		}
		return values
	}
	leads := s.by("rootfence_replica_leader", "group")
	reads := rise("rootfence_replica_store_reads_total", "group")
	reading := rise("rootfence_replica_store_read_seconds_total", "group")
	for group, busy := range rise("rootfence_replica_busy_seconds_total", "group") {
		groups = append(groups, measure.Stretch{
			Group: group, Node: node, Leader: leads[group] == 1, Length: length,
			Busy: busy, Reads: reads[group], Reading: reading[group],
		})
	}
	for actor, busy := range rise("rootfence_actor_busy_seconds_total", "actor") {
		actors = append(actors, measure.Stretch{Group: actor, Node: node, Length: length, Busy: busy})
	}
	return groups, actors
}

// watchGroups scrapes every node at the end of each window of timed traffic. It returns how busy the groups were,
// and the busiest of the nodes' goroutines for calls. Nodes that do not export that are scraped all the same.
func (r *run) watchGroups(ctx context.Context) (groups []measure.Group, calls measure.Value) {
	var mu sync.Mutex
	var watching sync.WaitGroup
	var all, relaying []measure.Stretch
	windows := max((r.rec.End-r.rec.Start)/busyWindow, 1)
	nodes := r.file.Processes()
	for i, node := range nodes {
		watching.Go(func() {
			// The nodes take turns, so that the scrapes do not make a peak of their own.
			lead := headStart * time.Duration(i) / time.Duration(len(nodes))
			var before scrape
			for n := range windows + 1 {
				r.rec.SleepUntil(ctx, min(r.rec.Start+n*busyWindow, r.rec.End)-lead)
				now, err := r.scrape(ctx, node, busyWindow)
				if err != nil {
					continue // The node is down, which is the faults' business.
				}
				replicas, actors := now.since(before, node.Name)
				before = now
				mu.Lock()
				all = append(all, replicas...)
				relaying = append(relaying,
					slices.DeleteFunc(actors, func(s measure.Stretch) bool { return s.Group != "calls" })...)
				mu.Unlock()
			}
		})
	}
	watching.Wait()
	calls = measure.Unmeasured()
	for _, busiest := range measure.Groups(relaying) {
		calls = busiest.Follower.BusyShare
	}
	return measure.Groups(all), calls
}
