//go:build integration

package adapters

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// queue is a driver whose job "buy" orders tea twice, and is followed by "wrap" and "post".
type queue struct{ name, driver string }

var queues = []queue{
	{name: "bullmq", driver: "js/bullmq.js"},
	{name: "celery", driver: "py/tasks.py"},
}

// startRedis starts a server that logs every write, and at the test's end searches that log for tokens.
func (s *scene) startRedis() {
	dir := must.Get(os.MkdirTemp("", "redis")) // The test's own folder may be too long for a socket's name.
	s.redis = filepath.Join(dir, "socket")
	s.Cleanup(func() {
		defer os.RemoveAll(dir)
		writes, err := os.ReadFile(filepath.Join(dir, "appendonlydir", "appendonly.aof.1.incr.aof"))
		if !strings.Contains(string(writes), "rootfence") {
			s.Errorf("Redis has logged no job: %v", err)
		}
		s.wantNoToken("Redis", string(writes))
	})
	s.launch(nil, "redis-server", "--port", "0", "--unixsocket", s.redis, "--dir", dir, "--appendonly", "yes")
	s.Until("Redis listens", func() bool {
		conn, err := net.Dial("unix", s.redis)
		return err == nil && conn.Close() == nil
	})
}

func (q queue) send(s *scene, mode string) { s.start(mode, q.driver+" send").wantResult("sent") }

func (q queue) work(s *scene, mode string) *process { return s.start(mode, q.driver+" work") }

func (s *scene) awaitJobs() {
	s.Helper()
	s.Until("the jobs of "+s.root+" have finished", func() bool {
		carriers := s.carriers()
		return len(carriers) >= 4 && !slices.ContainsFunc(carriers, func(c *apiv1.Carrier) bool { return !c.Finished })
	})
	s.wantTree("run 0 finished", "run/buy 2 finished", "run/buy/wrap 1 finished", "run/buy/wrap/post 1 finished")
}

var jobsOrders = []string{"tea", "tea", "paper", "stamp"}

func (q queue) killed(s *scene) {
	s.startRedis()
	q.send(s, "")
	release := s.hold("ordered")
	worker := q.work(s, "killed")
	s.await("ordered", 1)
	worker.kill()
	release()
	q.work(s, "killed")
	s.awaitJobs()
	s.wantOrders(jobsOrders...)
}

// retried has "buy" fail at its very end, so that every job runs twice.
func (q queue) retried(s *scene) {
	s.startRedis()
	q.send(s, "fails once")
	q.work(s, "")
	s.await("ordered", 2*len(jobsOrders))
	s.awaitJobs()
	s.wantOrders(jobsOrders...)
}

func (q queue) revoked(s *scene) {
	s.startRedis()
	q.send(s, "")
	s.wantTree("run 0 finished", "run/buy 0")
	q.work(s, "")
	s.await("failed REVOKED", 1)
	if began := s.count("began"); began != 1 {
		s.Errorf("a revoked job began %d times, want 1", began)
	}
	s.wantOrders()
}

// suspended has one worker, which must serve another root's jobs meanwhile.
func (q queue) suspended(s *scene) {
	s.startRedis()
	q.send(s, "no retries")
	release := s.hold("ordered")
	q.work(s, "")
	s.await("ordered", 1)
	resume, over := s.suspend(), time.After(suspension)
	release()

	other := s.rig.scene(s.T)
	other.redis = s.redis
	q.send(other, "")
	other.awaitJobs()
	<-over
	s.wantOrders(append([]string{"tea"}, jobsOrders...)...)
	resume()
	s.awaitJobs()
	s.wantOrders(slices.Repeat(jobsOrders, 2)...)
}
