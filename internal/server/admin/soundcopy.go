package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A member that sends a decayed store meets the damage, and loses that store. So a node gives up a store that still
// serves only after another member has read its own through.

// A verdict stands for leastVerdictLife, and verdictLifeFactor times as long as it took. That bounds the reading.
const (
	leastVerdictLife  = 30 * time.Second
	verdictLifeFactor = 20
)

// storeChecks has the last reading of each log's store.
type storeChecks struct {
	mu       sync.Mutex
	verdicts map[topology.GroupID]storeVerdict
}

// storeVerdict is zero while the reading is under way.
type storeVerdict struct {
	sound bool
	until time.Time
}

// begin reports that a reading is due.
func (c *storeChecks) begin(log topology.GroupID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if v, found := c.verdicts[log]; found && (v.until.IsZero() || time.Now().Before(v.until)) {
		return false
	}
	if c.verdicts == nil {
		c.verdicts = map[topology.GroupID]storeVerdict{}
	}
	c.verdicts[log] = storeVerdict{}
	return true
}

func (c *storeChecks) end(log topology.GroupID, sound bool, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdicts[log] = storeVerdict{sound, time.Now().Add(leastVerdictLife + verdictLifeFactor*took)}
}

func (c *storeChecks) isSound(log topology.GroupID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.verdicts[log].sound && time.Now().Before(c.verdicts[log].until)
}

// checkStore begins to read the store, unless a verdict stands. The result is closed when there is no more to wait for.
func (s *Server) checkStore(ctx context.Context, log topology.GroupID) <-chan struct{} {
	done := make(chan struct{})
	if s.config.StoreIsSound == nil || s.config.Cache.Map().Group(log) == nil || !s.storeChecks.begin(log) {
		close(done)
		return done
	}
	go func() {
		defer close(done)
		began := time.Now()
		sound := s.config.StoreIsSound(ctx, replica.StoreName(log))
		s.storeChecks.end(log, sound, time.Since(began))
	}()
	return done
}

// HasSoundCopy reports that another member could send the log's store. A large store is still being read at the first
// call.
func (s *Server) HasSoundCopy(ctx context.Context, log topology.GroupID) bool {
	m := s.config.Cache.Map()
	if m.Group(log) == nil {
		return false
	}
	c := s.inspectFor(ctx, m, &pb.Examination{CheckStore: uint32(log)})
	return slices.ContainsFunc(c.groupByID(log).Replicas, func(r *apiv1.ReplicaStatus) bool {
		return r.Node != m.NodeName(s.config.Self) && r.Ready && r.StoreIsSound
	})
}
