package main

import "slices"

// row is one measurement: a drill of the workload with its name, unless it says otherwise.
type row struct {
	name string
	// workload names the file, if the row's name does not.
	workload string
	// search looks for the highest rate that meets the workload's limits.
	search bool
	// flags go to the drill, or to the PostgreSQL driver.
	flags []string
	// figures are the report's measures that the row's goals need.
	figures []string
	// postgres runs bench/postgres in place of the drill.
	postgres bool
	// hooks builds the program with the hooks that some faults need.
	hooks bool
	// restart times a start of the whole cluster on the data that the drill left, and then weighs its stores.
	restart bool
}

var (
	load = []string{
		"effects_per_second", "cpu_us_per_effect", "live_p50_ms", "live_p99_ms", "live_failed_fraction",
		"generator_lateness_p99_ms", "memory_gib",
	}
	revokes = slices.Concat(load, []string{
		"ack_p99_ms", "certificate_p50_ms", "certificate_p99_ms", "certificate_max_ms",
	})
	storm  = slices.Concat(revokes, []string{"live_calm_p99_ms", "live_storm_p99_ms", "live_p99_ratio"})
	faults = slices.Concat(load, []string{
		"live_outage_ms", "ack_max_ms", "certificate_max_ms", "first_report_p99_ms", "recovery_ms",
	})
	flood = slices.Concat(revokes, []string{
		"live_calm_p99_ms", "live_flood_p99_ms", "flood_p99_ratio", "flooder_ack_max_ms", "refusal_p99_ms",
	})
	overload = []string{
		"overload_sent_per_second", "overload_confirmed_per_second", "best_confirmed_per_second",
		"overload_loss_fraction", "refusal_p50_ms", "refusal_p99_ms", "leader_changes", "ack_p99_ms",
		"back_to_normal_ms", "memory_gib",
	}
	atLimit  = []string{"effects_per_second", "cpu_us_per_effect", "live_p99_ms", "ack_p99_ms", "certificate_p99_ms"}
	postgres = []string{
		"effects_per_second", "cpu_us_per_effect", "batch_p50_ms", "batch_p99_ms", storedBytes,
		"hot_root_accounted_ms", "hot_root_accounted_after_vacuum_ms",
	}
)

var rows = []row{
	{name: "storm", figures: storm},
	{name: "bulk-revoke", figures: slices.Concat(revokes, []string{
		"ack_max_ms", "live_outage_ms", "setup_spawns_per_second",
	})},
	{name: "hot-root", figures: revokes},
	{
		name: "throughput", flags: []string{"--colocate", "--in-flight", "40000"}, restart: true,
		figures: slices.Concat(load, []string{storedBytes, restartSeconds, "generator_cpu_us_per_effect"}),
	},
	{name: "postgres-copy", workload: "throughput", postgres: true, figures: postgres},
	{
		name: "postgres-insert", workload: "throughput", postgres: true, figures: postgres,
		flags: []string{"-copy=false", "-batch", "200"},
	},
	{name: "throughput-storm", search: true, flags: []string{"--colocate"}, figures: atLimit},
	{name: "postgres-storm", workload: "throughput-storm", search: true, postgres: true, figures: atLimit},
	{name: "all-atomic", figures: revokes},
	{name: "all-external", figures: revokes},
	{name: "one-shot", figures: slices.Concat(revokes, []string{"finish_p99_ms", "spawns_per_second"})},
	{name: "runaway-root", figures: storm},
	{name: "zombies", figures: storm},
	{name: "long-history", restart: true, figures: slices.Concat(storm, []string{storedBytes, restartSeconds})},
	{name: "dead-roots", figures: []string{"list_max_ms", "setup_s", "memory_gib"}},
	{name: "four-times", figures: storm},
	{name: "whole-fleet", figures: slices.Concat(revokes, []string{"ack_max_ms"})},

	{name: "flood-small", figures: flood},
	{name: "flood-large", figures: flood},
	{name: "flood-spawns", figures: flood},
	{name: "flood-permits", figures: flood},
	{name: "overload-effects", figures: overload},
	{name: "overload-spawns", figures: overload},
	{name: "overload-both", figures: overload},

	{name: "many-roots-leader-killed", figures: faults},
	{name: "many-roots-leader-wiped", figures: faults},
	{name: "restart-at-peak", figures: faults},
	{name: "sink-paused", figures: faults},
	{name: "sink-killed", figures: faults},
	{name: "sink-cut-off", figures: faults},
	{name: "authority-leader", figures: faults},
	{name: "service-cut-off", figures: faults},
	{name: "authority-cut-off", figures: faults},
	{name: "power-loss", hooks: true, figures: faults},
}
