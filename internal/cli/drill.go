package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/dev/drill"
	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/drill/operator"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// drillFlags are the flags that change the workload, or need parsing.
type drillFlags struct {
	report, share, startAt string
	rate, archiveAfter     float64
	seed, draw             int64
	wide                   bool
	// drawn is the whole workload, if it came from --draw.
	drawn *workload.Workload
}

func newDrillCommand() *cobra.Command {
	var flags drillFlags
	var options drill.Options
	command := &cobra.Command{
		Use:   "drill [FILE | --draw SEED]",
		Short: "Run a workload, check every promise and measure the result",
		Long: `Run a workload file against a fresh local cluster, or a running one, and judge the
result from what clients were told and what upstreams did. The exit status is 0
only if every promise and each of the file's limits holds.`,
		Example: `  rootfence drill workloads/toy.json
  rootfence drill --draw 7 --wide --report draw.json
  rootfence drill workloads/storm.json --program old/rootfence --upgrade-at 10
  rootfence drill workloads/storm.json --rate 100000 --report storm.json
  rootfence drill workloads/throughput.json --colocate --in-flight 20000 --report most.json
  rootfence drill big.json --cluster cluster.json --share 1/4 --start-at 2030-01-01T12:00:00Z --report 1.json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			w, err := flags.workload(command, args, &options)
			if err != nil {
				return err
			}
			if p := options.Profiles; p.Dir == "" && (len(p.Of) > 0 || p.At != 0 || p.For != 0) {
				return errors.New("the profiles have nowhere to go; name a directory with --profiles")
			}
			if options.StartAt, err = parseStart(flags.startAt); err != nil {
				return err
			}
			// Find out now, not after the run, if the results have nowhere to go.
			for _, dir := range []string{filepath.Dir(flags.report), filepath.Clean(options.Profiles.Dir)} {
				if err := os.MkdirAll(dir, 0o755); err != nil {
					return err
				}
			}
			if info, err := os.Stat(flags.report); err == nil && info.IsDir() {
				return fmt.Errorf("--report %s is a directory; name a file", flags.report)
			}
			defer drill.PaceCollector()()
			options.Log = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{
				ReplaceAttr: briefLog(time.Now()),
			}))
			report, err := drill.Run(command.Context(), w, options)
			if report == nil {
				return err
			}
			if err != nil {
				options.Log.Warn("the cluster did not stop cleanly", "error", err)
			}
			report.Drawn = flags.drawn
			return deliverReport(command, report, flags.report)
		},
	}
	set := command.Flags()
	set.StringVar(&options.Cluster, "cluster", "",
		"cluster.json `FILE` of a running cluster (default: start a local one)")
	set.StringVar(&options.Dir, "dir", "",
		"keep the local cluster's data and logs in `DIR` (default: a temporary directory)")
	set.IntVar(&options.Shards, "shards", 0, "authority shards of the local cluster")
	set.IntVar(&options.Partitions, "partitions", 0, "partitions of each service of the local cluster")
	set.BoolVar(&options.Colocate, "colocate", false, "let three processes host every group")
	set.BoolVar(&options.Isolate, "isolate", false, isolateUsage)
	command.MarkFlagsMutuallyExclusive("colocate", "isolate")
	set.IntVar(&options.GeneratorCores, "generator-cores", 0,
		"keep the drill and its upstreams to `N` cores, and the nodes and edges to the others (Linux)")
	set.IntVar(&options.InFlight, "in-flight", 0,
		"keep `N` live effects in flight in place of the file's rate, to find the most that the cluster takes")
	set.StringVar(&options.Program, "program", "", "lay out and run the local cluster with another release's `PROGRAM`")
	set.Float64Var((*float64)(&options.UpgradeAt), "upgrade-at", 0,
		"upgrade the nodes of --program to this program, one at a time, from `SECONDS` into timed traffic")
	set.StringVar(&options.Profiles.Dir, "profiles", "", "save CPU profiles of the nodes and the drill into `DIR`")
	set.Var(namesOf(&options.Profiles.Of), "profile-of",
		"profile only these `NAMES`, such as sink-0, authority-* or drill")
	set.Float64Var((*float64)(&options.Profiles.At), "profile-at", 0, "start the profiles `SECONDS` into timed traffic")
	set.Float64Var((*float64)(&options.Profiles.For), "profile-for", 0, "end the profiles after `SECONDS`")
	set.Float64Var(&flags.rate, "rate", 0, "effects a second, in place of the file's")
	set.Float64Var(&flags.archiveAfter, "archive-after", 0,
		"archive roots `SECONDS` after they end, in place of the file's time (0: no archive)")
	set.Int64Var(&flags.seed, "seed", 0, "the seed, in place of the file's")
	set.Int64Var(&flags.draw, "draw", 0, "run the workload that `SEED` stands for, in place of a file")
	set.BoolVar(&flags.wide, "wide", false, wideUsage)
	set.StringVar(&flags.share, "share", "", "carry part `I/N` of the workload, as one of N generators")
	set.StringVar(&flags.startAt, "start-at", "",
		"start timed traffic at `TIME` (RFC 3339 or Unix seconds), and keep what \"drill merge\" needs")
	command.MarkFlagsMutuallyExclusive("rate", "in-flight")
	set.StringVar(&flags.report, "report", "", reportUsage)
	command.AddCommand(newDrillMergeCommand(), newDrillDrawCommand(), newDrillHostileCommand(),
		newDrillOperatorCommand())
	return command
}

const (
	reportUsage = "write the whole report to `FILE`"
	wideUsage   = "draw the storm, the services, peaks, a history and the clients too"
)

func drawWorkload(seed int64, wide bool) *workload.Workload {
	if wide {
		return workload.DrawWide(seed)
	}
	return workload.Draw(seed)
}

func (f *drillFlags) readOrDraw(command *cobra.Command, paths []string) (*workload.Workload, error) {
	switch drawn := command.Flags().Changed("draw"); {
	case drawn == (len(paths) > 0):
		return nil, errors.New("name a workload file, such as workloads/toy.json, or pass --draw SEED, but not both")
	case drawn:
		f.drawn = drawWorkload(f.draw, f.wide)
		return f.drawn, nil
	case f.wide:
		return nil, errors.New("--wide widens a draw, and a file is named; pass --draw SEED in its place")
	}
	return workload.Read(paths[0])
}

func (f *drillFlags) workload(
	command *cobra.Command, args []string, options *drill.Options,
) (*workload.Workload, error) {
	w, err := f.readOrDraw(command, args)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("rate") {
		w.EffectsPerSecond = f.rate
	}
	if command.Flags().Changed("archive-after") {
		w.ArchiveAfter = workload.Seconds(f.archiveAfter)
	}
	if command.Flags().Changed("seed") {
		w.Seed = f.seed
	}
	if f.share != "" {
		var i, n int
		if _, err := fmt.Sscanf(f.share+"\n", "%d/%d\n", &i, &n); err != nil || i < 1 || i > n {
			return nil, fmt.Errorf("--share %q is not of the form I/N with I from 1 to N; write, say, 2/4", f.share)
		}
		w, options.Share, options.Generators = w.Share(i-1, n), i, n
	}
	return w, w.Validate()
}

func parseStart(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if unix, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(unix, 0), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("--start-at %q is not a time; write Unix seconds or, say, 2030-01-01T12:00:00Z", text)
	}
	return at, nil
}

// briefLog shows the time since the start, and no level for what is only progress.
func briefLog(start time.Time) func([]string, slog.Attr) slog.Attr {
	return func(_ []string, attr slog.Attr) slog.Attr {
		switch {
		case attr.Key == slog.TimeKey:
			return slog.Duration("t", time.Since(start).Round(100*time.Millisecond))
		case attr.Key == slog.LevelKey && attr.Value.Any() == slog.LevelInfo:
			return slog.Attr{}
		}
		return attr
	}
}

func deliverReport(command *cobra.Command, report *drill.Report, path string) error {
	data, err := json.MarshalIndent(report, "", " ")
	if err == nil && path != "" {
		err = os.WriteFile(path, append(data, '\n'), 0o644)
	}
	if err := errors.Join(err, report.WriteSummary(command.OutOrStdout())); err != nil || report.Passed {
		return err
	}
	return ExitError{Code: 1}
}

func newDrillMergeCommand() *cobra.Command {
	var out string
	command := &cobra.Command{
		Use:     "merge REPORT...",
		Short:   "Merge the reports of drills that loaded one cluster together",
		Example: "  rootfence drill merge 1.json 2.json 3.json 4.json --report all.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			parts := make([]*drill.Report, len(paths))
			for i, path := range paths {
				if parts[i], err = drill.ReadReport(path); err != nil {
					return err
				}
			}
			merged, err := drill.Merge(parts)
			if err != nil {
				return err
			}
			return deliverReport(command, merged, out)
		},
	}
	command.Flags().StringVar(&out, "report", "", reportUsage)
	return command
}

func newDrillDrawCommand() *cobra.Command {
	var wide bool
	command := &cobra.Command{
		Use:     "draw SEED",
		Short:   "Print the workload that --draw SEED runs",
		Example: "  rootfence drill draw 7 > draw-7.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			seed, err := strconv.ParseInt(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not a seed; write a whole number", args[0])
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", " ")
			return encoder.Encode(drawWorkload(seed, wide))
		},
	}
	command.Flags().BoolVar(&wide, "wide", false, wideUsage)
	return command
}

func newDrillHostileCommand() *cobra.Command {
	return &cobra.Command{
		Use:    hostile.Command,
		Short:  "Run a drill's hostile clients, which the drill starts by itself",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return hostile.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func newDrillOperatorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    operator.Command,
		Short:  "Run a drill's operator, which the drill starts by itself",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer drill.PaceCollector()()
			return operator.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
