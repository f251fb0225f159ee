// Command ci runs the repository's checks as one pool of jobs. Run it through .ci/run, which installs its tools.
//
// It finds the jobs itself, and runs each once. The run passes only if every chosen job has passed.
// It uses only the standard library, so that it starts at once, whatever is wrong with the rest.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const usage = `usage: .ci/run [flags] [PATTERN ...]

Runs the jobs whose names match any of the regular expressions, and those that they need. By default it runs all.

`

type options struct {
	patterns     []string
	skip, record string
	logs         string
	cores        int
	list         bool
	verbose      bool
}

func main() {
	var o options
	flag.IntVar(&o.cores, "cores", runtime.NumCPU(), "how many cores to plan for")
	flag.StringVar(&o.skip, "skip", "", "leave out the jobs that match this `pattern`, even if others need them")
	flag.StringVar(&o.logs, "logs", os.Getenv("CI_LOGS"), "the `directory` for the jobs' logs (default: a new one)")
	flag.StringVar(&o.record, "record", "", "run nothing, and rewrite "+tableFile+" from a run's log `directory`")
	flag.BoolVar(&o.list, "list", false, "run nothing, and print the jobs' names")
	flag.BoolVar(&o.verbose, "v", false, "log every Go test with its time")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	o.patterns = flag.Args()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(1)
	}
}

func (o options) run(ctx context.Context) error {
	if o.cores < 1 {
		return errors.New("-cores must be at least 1")
	}
	times, err := readTable(tableFile)
	if err != nil {
		return fmt.Errorf("%w; run this at the top of the repository", err)
	}
	work, err := os.MkdirTemp(memoryDir(), "ci-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	all, err := (&finder{times: times, work: work, cores: o.cores, verbose: o.verbose}).find()
	if err != nil {
		return err
	}
	if o.record != "" {
		return record(times, all, filepath.Join(o.record, measuredFile))
	}
	jobs, err := choose(all, o.patterns, o.skip)
	if err != nil {
		return err
	}
	if o.list {
		for _, j := range jobs {
			fmt.Println(j.name)
		}
		return nil
	}
	if o.logs, err = makeLogs(o.logs); err != nil {
		return err
	}
	fmt.Printf("%d jobs on %d cores. Their logs are in %s\n", len(jobs), o.cores, o.logs)
	r := &report{out: os.Stdout, logs: o.logs, began: time.Now()}
	p := &pool{
		cores: float64(o.cores), busy: newLoadMeter().busy, report: r,
		execute: func(ctx context.Context, j *job) result { return execute(ctx, j, o.logs) },
	}
	p.run(ctx, jobs)
	return r.finish(jobs)
}

func makeLogs(dir string) (_ string, err error) {
	if dir == "" {
		return os.MkdirTemp("", "ci-logs-")
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return "", err
	}
	return dir, os.MkdirAll(dir, 0o777)
}

// memoryDir is for large files, since one large write to the disk stalls every node's syncs.
// On a machine with little memory it is the usual temporary directory.
func memoryDir() string {
	const dir, enough, noExec = "/dev/shm", 24 << 30, 8
	var s syscall.Statfs_t
	if syscall.Statfs(dir, &s) == nil && s.Bavail*uint64(s.Bsize) >= enough && s.Flags&noExec == 0 {
		return dir
	}
	return os.TempDir()
}
