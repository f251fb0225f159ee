// Command generate runs a released rootfence, and packs what it stored for the tests in package upgrade.
//
//	go run ./test/upgrade/generate -program PATH -out test/upgrade/testdata/378a15c
//
// It writes OUT-stopped.tar.gz, where the work is checkpointed and the nodes got SIGTERM, and OUT-killed.tar.gz,
// where more work is only in the log and the nodes got SIGKILL under load. With -archive the cluster has an archive,
// which is packed too, and its ended roots have left the nodes.
//
// With -history it writes only OUT.tar.gz: a killed cluster with an archive, stops, seals, moved rows and a move under
// way. That needs release 0.6.0 or later.
package main

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
)

// checkpointAge is the longest that a replica goes without a checkpoint, and a little more.
const checkpointAge = 40 * time.Second

// archiveAge is several times what an ended root takes to leave the nodes.
const archiveAge = 30 * time.Second

const description = `{"version": 1, "dataDir": "data", "firstPort": %d, "shards": 2, %s
 "machines": [{"host": "127.0.0.1", "cores": 2}],
 "services": [{"name": "payments", "handler": "payments", "partitions": 2},
              {"name": "jobs", "external": true, "partitions": 1}]}`

func main() {
	program := flag.String("program", "", "the released `program`")
	out := flag.String("out", "", "the `prefix` of the files to write")
	archives := flag.Bool("archive", false, "give the cluster an archive")
	history := flag.Bool("history", false, "pack stops, seals, moved rows and a move under way")
	flag.Parse()
	if *program == "" || *out == "" {
		log.Fatal("give -program and -out")
	}
	generate(must.Get(filepath.Abs(*program)), *out, *archives || *history, *history)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func generate(program, out string, archives, history bool) {
	scratch := must.Get(os.MkdirTemp("", "rootfence-upgrade"))
	defer os.RemoveAll(scratch)
	ports, claim, err := local.ClaimPorts(64)
	check(err)
	defer claim.Close()
	archive, settings := filepath.Join(scratch, upgrade.ArchiveDir), ""
	if archives {
		settings = fmt.Sprintf(`"archive": {"location": %q, "afterMs": 1000},`, archive)
	}
	if history {
		settings += fmt.Sprintf(`"manifestLimit": %d,`, manifestLimit)
	}
	described := fmt.Appendf(nil, description, ports.First, settings)
	check(os.WriteFile(filepath.Join(scratch, "description.json"), described, 0o600))
	must.Get((&upgrade.Cluster{Dir: scratch, Program: program}).Run("init", "description.json", "--out", "cluster"))
	cluster := must.Get(upgrade.Open(filepath.Join(scratch, "cluster"), program))
	defer cluster.Stop(syscall.SIGKILL)
	for _, node := range cluster.Names() {
		must.Get(cluster.Run("bootstrap", "--config", cluster.SettingsPath(node)))
	}
	w := &work{cluster: cluster, record: upgrade.Record{Rounds: map[string]upgrade.Round{}}}
	if archives {
		w.archive = archive
	}

	check(cluster.Start())
	if history {
		w.history()
		check(w.pack(out + ".tar.gz"))
		return
	}
	w.round("early")
	w.awaitArchive()
	time.Sleep(checkpointAge)
	cluster.Stop(syscall.SIGTERM)
	check(w.pack(out + "-stopped.tar.gz"))

	check(cluster.Start())
	w.round("late")
	w.awaitArchive()
	w.killUnderLoad()
	check(w.pack(out + "-killed.tar.gz"))
}

// awaitArchive lets the ended roots leave the nodes, and records the answers anew, since replays then lose a part.
func (w *work) awaitArchive() {
	if w.archive == "" {
		return
	}
	time.Sleep(archiveAge)
	for i, exchange := range w.record.Exchanges {
		w.record.Exchanges[i].Answer = w.expect(exchange.Call, exchange.Answer.Reason)
	}
	log.Print(must.Get(w.cluster.Run("archive", "check", w.archive, "--trust", "trust.json")))
}

func (w *work) pack(path string) error {
	for _, node := range w.cluster.Names() {
		check(os.Remove(w.cluster.LogPath(node)))
	}
	check(os.WriteFile(filepath.Join(w.cluster.Dir, upgrade.RecordFile), must.Get(json.Marshal(w.record)), 0o600))
	if w.archive != "" {
		packed := filepath.Join(w.cluster.Dir, upgrade.ArchiveDir)
		check(os.Rename(w.archive, packed))
		defer func() { check(os.Rename(packed, w.archive)) }()
	}
	file := must.Get(os.Create(path))
	compressed := must.Get(gzip.NewWriterLevel(file, gzip.BestCompression))
	archive := tar.NewWriter(compressed)
	return errors.Join(archive.AddFS(os.DirFS(w.cluster.Dir)), archive.Close(), compressed.Close(), file.Close())
}
