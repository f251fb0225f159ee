package node

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// collector reads a node's state at each scrape.
type collector struct{ *node }

// Describe describes nothing, which makes the collector unchecked: its series come and go with leaderships.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	c.collectActors(out)
	led := c.collectReplicas(out)
	for _, r := range c.readGauges(context.Background(), led) {
		if r.err == nil {
			collectGauges(out, r)
		}
	}
	c.collectRestorePoint(out, led)
	c.collectNode(series{out: out})
	c.collectScrub(series{out: out})
	c.pools.named().Collect(out)
	for service, n := range c.front.Unfenced() {
		series{out, prometheus.Labels{"service": service}}.counter("unfenced_requests_total",
			"Requests without a token that passed in observe mode.", n)
	}
}

// series sends samples that share their labels.
type series struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func groupSeries(out chan<- prometheus.Metric, g *topology.Group) series {
	return series{out, prometheus.Labels{"group": g.Name, "service": g.Service}}
}

func (s series) send(kind prometheus.ValueType, name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("rootfence_"+name, help, nil, s.labels), kind, value)
}

func (s series) counter(name, help string, value uint64) {
	s.send(prometheus.CounterValue, name, help, float64(value))
}

func (s series) gauge(name, help string, value uint64) {
	s.send(prometheus.GaugeValue, name, help, float64(value))
}

func (s series) seconds(name, help string, milliseconds uint64) {
	s.send(prometheus.GaugeValue, name, help, float64(milliseconds)/1000)
}

func (s series) spent(name, help string, total time.Duration) {
	s.send(prometheus.CounterValue, name, help, total.Seconds())
}

func (s series) flag(name, help string, set bool) {
	var value uint64
	if set {
		value = 1
	}
	s.gauge(name, help, value)
}

var processStart = time.Now()

// collectActors goes first, with the replicas, so that the uptime is of the same moment as their totals.
func (c collector) collectActors(out chan<- prometheus.Metric) {
	series{out: out}.spent("uptime_seconds_total", "How long the process has run.", time.Since(processStart))
	for _, actor := range []string{"calls", "log"} {
		series{out, prometheus.Labels{"actor": actor}}.spent("actor_busy_seconds_total",
			"Time in which the goroutine for the node's calls, or for its log, was working.", c.host.Busy(actor))
	}
}

// collectReplicas returns the groups that this node leads.
func (c collector) collectReplicas(out chan<- prometheus.Metric) (led []*topology.Group) {
	m := c.cache.Map()
	for _, status := range c.host.Status() {
		g := m.Group(status.Group)
		if g == nil {
			continue
		}
		s, leads := groupSeries(out, g), status.Leader == c.config.ID
		s.flag("replica_leader", "Whether this replica leads its group.", leads)
		s.flag("replica_has_leader", "Whether this replica knows a leader.", status.Leader != 0)
		s.flag("replica_ready", "Whether this replica has caught up.", status.Ready)
		s.gauge("replica_waiting_for_nodes",
			"Nodes that this replica must hear from before it takes part.", uint64(len(status.WaitingFor)))
		s.gauge("replica_term", "The Raft term, which rises with each election.", status.Term)
		s.gauge("replica_commit_index", "The last entry known to be committed.", status.Commit)
		s.gauge("replica_applied_index", "The last entry applied.", status.Applied)
		s.flag("replica_low_on_disk",
			"Whether this replica's node is so short of space that its group refuses new work.", status.LowOnDisk)
		work := c.host.Work(status.Group)
		s.spent("replica_busy_seconds_total", "Time in which the replica's goroutine was working.", work.Busy)
		s.counter("replica_store_reads_total",
			"Reads of the store that the replica's goroutine waited for.", work.Reads)
		s.spent("replica_store_read_seconds_total", "Time that it waited for those.", work.Reading)
		if leads {
			led = append(led, g)
		}
	}
	return led
}

func (s series) archiveLag(milliseconds uint64) {
	s.seconds("archive_lag_seconds", "For how long history has waited for the archive, or uploads have failed. "+
		"For the control group it is the age of the newest restore point.", milliseconds)
}

func (c collector) collectRestorePoint(out chan<- prometheus.Metric, led []*topology.Group) {
	at := slices.IndexFunc(led, func(g *topology.Group) bool { return g.Kind == topology.KindControl })
	if at < 0 || c.config.Archive == nil {
		return
	}
	gauges, err := control.Ask(context.Background(), c.host, topology.Control, &pb.GetGauges{},
		replica.CallOptions{Timeout: gaugeTimeout})
	if err == nil {
		groupSeries(out, led[at]).archiveLag(gauges.RestorePoint.GetAgeMs())
	}
}

func collectGauges(out chan<- prometheus.Metric, r *reading) {
	s := groupSeries(out, r.group)
	s.archiveLag(max(r.Archive.GetLagMs(), r.Archive.GetFailingMs()))
	s.gauge("archive_waiting_roots", "Ended roots that have not left for the archive.", r.Archive.GetWaitingRoots())
	if r.group.Kind == topology.KindAuthority {
		s.gauge("live_roots", "Roots that are not revoked.", r.LiveRoots)
		s.gauge("nearly_full_roots", "Live roots that have used 80% of their room for carriers.", r.NearlyFullRoots)
		s.gauge("pending_revokes", "Roots that are cut and not yet acknowledged.", r.PendingRevokes)
		s.seconds("oldest_pending_revoke_seconds", "The age of the oldest pending revoke.", r.OldestPendingMs)
		return
	}
	s.flag("view_current", "Whether the partition's view of every shard is within its lease.", r.ViewCurrent)
	s.seconds("view_age_seconds", "The age of the partition's oldest view of a shard.", r.ViewAgeMs)
	s.gauge("open_permits", "Permits that are not settled.", r.OpenPermits)
	s.gauge("overdue_permits", "Open permits that are overdue.", r.OverduePermits)
	s.seconds("oldest_permit_seconds", "The age of the oldest open permit.", r.OldestPermitMs)
	s.gauge("ledger_rows", "Rows in the partition's ledger.", r.LedgerRows)
}

func (c collector) collectNode(s series) {
	s.gauge("map_version", "The version of this node's cluster map.", c.cache.Map().Proto.Version)
	s.flag("keys_current", "Whether this node's API keys are confirmed recently enough to be used.", c.cache.Current())
	s.gauge("cluster_version", "The cluster version in this node's map.", uint64(c.cache.Map().RecordedVersion()))
	s.gauge("certificate_expiry_timestamp_seconds", "When the first of this node's TLS certificates expires.",
		uint64(c.certificates.FirstExpiry().Unix()))
	peers := c.peers.Stats()
	s.counter("peer_sent_bytes_total", "Bytes of frames sent to other nodes.", peers.SentBytes)
	s.counter("peer_received_bytes_total", "Bytes of frames received from other nodes.", peers.ReceivedBytes)
	s.counter("peer_dropped_frames_total",
		"Frames dropped because a node was unreachable or too slow.", peers.DroppedFrames)
	s.counter("peer_dials_total", "Connections to other nodes that were tried.", peers.Dials)
	s.gauge("disk_reserve_bytes", "The free space under which new work is refused.", uint64(c.host.ReserveBytes()))
	var disk syscall.Statfs_t
	if syscall.Statfs(c.config.DataDir, &disk) == nil {
		s.gauge("disk_available_bytes",
			"Space left on the data directory's file system.", disk.Bavail*uint64(disk.Bsize))
		s.gauge("disk_size_bytes", "The size of the data directory's file system.", disk.Blocks*uint64(disk.Bsize))
	}
}
