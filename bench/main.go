// Command bench repeats the one-machine figures of docs/performance.md. Run it
// from the repository's root. It prints one line for each run, keeps each report
// and log, and exits with 0 only if every run kept its promises and met its limits.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
)

func main() {
	var b bench
	flag.StringVar(&b.out, "out", "bin/bench", "directory for the reports, logs and plots")
	flag.StringVar(&b.source, "source", ".", "the checkout whose rootfence is built and measured")
	flag.StringVar(&b.workloads, "workloads", "workloads",
		"directory of the workload files; workloads/small suits two cores")
	flag.Float64Var(&b.rate, "rate", 0, "effects a second, in place of the files' (open-loop rows only)")
	repeats := flag.Int("repeats", 1, "how often to go through the rows")
	plot := flag.String("plot", "", "run nothing, and print the latency over time in this report as SVG")
	flag.Usage = func() {
		fmt.Fprintf(os.Stderr, "usage: go run ./bench [flags] [ROW...]\nrows (default: all): %s\n", rowNames())
		flag.PrintDefaults()
	}
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	var err error
	if *plot != "" {
		err = plotReport(os.Stdout, *plot)
	} else {
		err = b.runRows(ctx, flag.Args(), *repeats)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func rowNames() string {
	var names []string
	for _, r := range rows {
		names = append(names, r.name)
	}
	return strings.Join(names, " ")
}

func pickRows(names []string) (picked []row, err error) {
	if len(names) == 0 {
		return rows, nil
	}
	for _, name := range names {
		at := slices.IndexFunc(rows, func(r row) bool { return r.name == name })
		if at < 0 {
			return nil, fmt.Errorf("there is no row %q; put flags first, and choose from: %s", name, rowNames())
		}
		picked = append(picked, rows[at])
	}
	return picked, nil
}

// runRows repeats the whole list, not each row, so that rows to be compared share the machine's drift.
func (b *bench) runRows(ctx context.Context, names []string, repeats int) error {
	picked, err := pickRows(names)
	if err != nil {
		return err
	}
	if repeats < 1 || b.rate < 0 {
		return errors.New("-repeats must be at least 1, and -rate cannot be negative")
	}
	if err := os.MkdirAll(b.out, 0o755); err != nil {
		return err
	}
	failed := 0
	for range repeats {
		for _, r := range picked {
			run := b.run
			if r.search {
				run = b.bisect
			}
			result, err := run(ctx, r)
			switch {
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case err != nil:
				fmt.Printf("%s ERROR %v\n", r.name, err)
			default:
				fmt.Println(result.line(r))
			}
			if err != nil || !result.Passed {
				failed++
			}
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d runs did not pass; their reports and logs are in %s",
			failed, repeats*len(picked), b.out)
	}
	return nil
}
