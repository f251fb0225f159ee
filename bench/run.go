package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

type bench struct {
	out, source, workloads string
	rate                   float64
}

// result is a drill's report. PostgreSQL's figures are filed as its measures.
type result struct{ drill.Report }

func (result *result) line(r row) string {
	words := []string{r.name}
	if result.Passed {
		words = append(words, "passed")
	}
	for _, v := range result.Violations {
		words = append(words, fmt.Sprintf("VIOLATION(%q)", v.What))
	}
	if len(result.Missed) > 0 {
		words = append(words, "MISSED("+strings.Join(result.Missed, ",")+")")
	}
	for _, name := range r.figures {
		value, taken := result.Measures[name]
		if !taken {
			value = measure.Unmeasured()
		}
		words = append(words, fmt.Sprintf("%s=%v", name, value))
	}
	return strings.Join(words, " ")
}

// job is one run of a row. Its files' paths begin with stem, which no other run has.
type job struct {
	*bench
	row
	stem string
	log  *os.File
}

func (b *bench) run(ctx context.Context, r row) (_ *result, err error) {
	j := job{bench: b, row: r}
	if j.log, err = os.CreateTemp(b.out, r.name+time.Now().Format("-20060102-150405-")+"*.log"); err != nil {
		return nil, err
	}
	defer func() {
		if err = errors.Join(err, j.log.Close()); err != nil {
			err = fmt.Errorf("%w; see %s", err, j.log.Name())
		}
	}()
	if j.stem, err = filepath.Abs(strings.TrimSuffix(j.log.Name(), ".log")); err != nil {
		return nil, err
	}
	if r.postgres {
		return j.runPostgres(ctx)
	}
	return j.runDrill(ctx)
}

func (j job) file() string { return filepath.Join(j.workloads, cmp.Or(j.workload, j.name)+".json") }

// command ends with an interrupt, not a kill, so that it can stop the servers that it started.
func (j job) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	command.Stdout, command.Stderr = j.log, j.log
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	return command
}

func (j job) build(ctx context.Context, checkout, pkg string) (program string, err error) {
	program, tags := filepath.Join(filepath.Dir(j.stem), filepath.Base(pkg)), ""
	if j.hooks {
		program, tags = program+"-faults", "faults"
	}
	command := j.command(ctx, "go", "build", "-C", checkout, "-tags", tags, "-o", program, pkg)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("building %s in %s: %w", pkg, checkout, err)
	}
	return program, nil
}

func (j job) runPostgres(ctx context.Context) (*result, error) {
	program, err := j.build(ctx, ".", "./bench/postgres")
	if err != nil {
		return nil, err
	}
	w, err := workload.Read(j.file())
	if err != nil {
		return nil, err
	}
	args := slices.Concat(j.flags, []string{"-workload", j.file()})
	if j.search {
		args = append(args, "-rate", strconv.FormatFloat(j.rate, 'f', -1, 64))
	}
	command := j.command(ctx, program, args...)
	command.Stdout = nil
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("the driver failed (PostgreSQL's initdb must be on PATH): %w", err)
	}
	var fields map[string]any
	if err := errors.Join(json.Unmarshal(output, &fields), os.WriteFile(j.stem+".json", output, 0o644)); err != nil {
		return nil, err
	}
	// The driver prints figures only if its own checks pass.
	r := &result{drill.Report{Measures: map[string]measure.Value{}}}
	for name, field := range fields {
		if number, ok := field.(float64); ok {
			r.Measures[name] = measure.Value(number)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.Limits)) {
		if float64(r.Measures[name]) > w.Limits[name] {
			r.Missed = append(r.Missed, name)
		}
	}
	r.Passed = len(r.Missed) == 0
	return r, nil
}

func (j job) runDrill(ctx context.Context) (_ *result, err error) {
	program, err := j.build(ctx, j.source, "./cmd/rootfence")
	if err != nil {
		return nil, err
	}
	report, data := j.stem+".json", j.stem+".data"
	args := slices.Concat([]string{"drill", j.file(), "--report", report, "--dir", data}, j.flags)
	if j.rate > 0 && !slices.Contains(j.flags, "--in-flight") {
		args = append(args, "--rate", strconv.FormatFloat(j.rate, 'f', -1, 64))
	}
	// A drill that misses a limit fails too, but leaves a report.
	failure := j.command(ctx, program, args...).Run()
	r, err := readResult(report)
	if ctx.Err() != nil || err == nil && len(r.Violations) == 0 {
		defer func() { err = errors.Join(err, keepLogsOnly(data)) }()
	}
	if err != nil {
		return nil, errors.Join(failure, err)
	}
	if j.restart {
		if err := measureRestart(ctx, program, data, r); err != nil {
			return nil, fmt.Errorf("restarting the cluster: %w", err)
		}
	}
	return r, os.WriteFile(j.stem+".svg", plot(r.Series), 0o644)
}

// keepLogsOnly frees gigabytes of a cluster's directory, and leaves what explains a missed limit.
func keepLogsOnly(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != "logs" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func readResult(path string) (*result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(result)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s is not a drill's report: %w", path, err)
	}
	return r, nil
}
