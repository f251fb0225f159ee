package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/pgtest"
)

var serverNames = []string{"primary", "standby1", "standby2"}

var settings = []string{
	// As durable as rootfence: the primary and one standby have synced.
	"fsync=on", "synchronous_commit=on", "synchronous_standby_names=ANY 1 (standby1, standby2)",
	// All data stays in memory, and no checkpoint falls in a run.
	"shared_buffers=8GB", "wal_buffers=128MB", "wal_init_zero=off", "max_wal_size=32GB", "wal_keep_size=32GB",
	"checkpoint_timeout=30min", "bgwriter_lru_maxpages=0",
	// A batch locks each of its roots.
	"max_connections=160", "max_locks_per_transaction=4096",
	// A large root is counted in parallel.
	"max_worker_processes=32", "max_parallel_workers=16", "max_parallel_workers_per_gather=16",
	"random_page_cost=1.1", "effective_cache_size=32GB", "work_mem=64MB", "jit=off",
}

// cluster is a primary and two standbys. Clients use no TLS, like the drill's on loopback.
type cluster struct {
	servers []*pgtest.Server
	admin   *pgx.Conn
	useTLS  bool
}

func startCluster(ctx context.Context, bin string, useTLS bool) (*cluster, error) {
	if bin != "" {
		bin, err := filepath.Abs(bin)
		if err == nil {
			_, err = exec.LookPath(filepath.Join(bin, "initdb"))
		}
		if err := errors.Join(err, os.Setenv("PATH", bin+":"+os.Getenv("PATH"))); err != nil {
			return nil, fmt.Errorf("-bin must be the directory that holds initdb and postgres: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	primary, err := pgtest.Launch(ctx, settings...)
	if err != nil {
		return nil, err
	}
	c := &cluster{servers: []*pgtest.Server{primary}, useTLS: useTLS}
	if err := c.addStandbys(ctx); err != nil {
		return nil, errors.Join(
			fmt.Errorf("the standbys did not start: %w\n%s", err, c.servers[len(c.servers)-1].Log()), c.close())
	}
	return c, nil
}

func (c *cluster) addStandbys(ctx context.Context) (err error) {
	primary := c.servers[0]
	// Without sslcert, a standby would look for one in a home that it may not be allowed to read.
	link := url.Values{"sslmode": {"disable"}, "sslcert": {"none"}}
	if c.useTLS {
		link.Set("sslmode", "require")
		if err := enableTLS(ctx, primary); err != nil {
			return err
		}
	}
	for _, name := range serverNames[1:] {
		link.Set("application_name", name)
		standby, err := primary.Standby(ctx, link)
		if err != nil {
			return err
		}
		c.servers = append(c.servers, standby)
	}
	if c.admin, err = c.connect(ctx, 0); err != nil {
		return err
	}
	return c.awaitReplay(ctx)
}

func enableTLS(ctx context.Context, server *pgtest.Server) error {
	// Any self-signed pair will do, and a new plan's CA is one.
	plan, err := config.Generate(config.Description{
		DataDir: "unused", Machines: []config.Machine{{Host: "127.0.0.1"}},
		Services: []config.ServiceDescription{{Name: "unused"}},
	})
	if err != nil {
		return err
	}
	pair := plan.Secrets.Authorities.Keys[plan.Secrets.Authorities.Active]
	return errors.Join(
		server.WriteFile("server.crt", pair.Certificate),
		server.WriteFile("server.key", pair.Key),
		server.WriteFile("postgresql.auto.conf", "ssl = on\n"),
		server.Crash(ctx),
	)
}

func (c *cluster) connect(ctx context.Context, server int) (*pgx.Conn, error) {
	return pgx.Connect(ctx, c.servers[server].URL)
}

// awaitReplay returns once both standbys are in the quorum, encrypted as asked, and have replayed
// all that is committed.
func (c *cluster) awaitReplay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	var position string
	err := c.admin.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&position)
	for ready := 0; err == nil; time.Sleep(20 * time.Millisecond) {
		err = c.admin.QueryRow(ctx, `SELECT count(*) FROM pg_stat_replication JOIN pg_stat_ssl USING (pid)
			WHERE sync_state = 'quorum' AND ssl = $1 AND replay_lsn >= $2::text::pg_lsn`, c.useTLS,
			position).Scan(&ready)
		if ready == len(serverNames)-1 {
			return nil
		}
	}
	return fmt.Errorf("waiting for both standbys to catch up: %w", err)
}

// cpuSeconds sums every process of the three servers, ended ones too.
func (c *cluster) cpuSeconds() (total float64, err error) {
	const ticksPerSecond = 100
	processes, err := procfs.AllProcs()
	stats := map[int]procfs.ProcStat{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			stats[stat.PID] = stat
		}
	}
	for _, stat := range stats {
		ours := func(server *pgtest.Server) bool {
			return server.PID == stat.PPID || server.PID == stats[stat.PPID].PPID
		}
		if slices.ContainsFunc(c.servers, ours) {
			total += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		}
	}
	return total, err
}

func (c *cluster) close() (err error) {
	for _, server := range c.servers {
		err = errors.Join(err, server.Stop())
	}
	return err
}
