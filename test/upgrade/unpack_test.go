package upgrade_test

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/upgrade"
)

// site is a packed cluster, running this tree's program.
type site struct {
	*upgrade.Cluster
	t      *testing.T
	record upgrade.Record
}

func startSite(t *testing.T, fixture string) *site {
	dir := t.TempDir()
	unpack(t, fixture, dir)
	s := &site{Cluster: must.Get(upgrade.Open(dir, localtest.Binary(t))), t: t}
	readJSON(t, filepath.Join(dir, upgrade.RecordFile), &s.record)
	s.takeFreePorts()
	t.Cleanup(func() {
		s.Stop(syscall.SIGKILL)
		for _, node := range s.File.Nodes {
			if t.Failed() {
				t.Logf("the log of %s ends with:\n%s", node.Name, local.Tail(s.LogPath(node.Name)))
			}
		}
	})
	must.Do(t, s.Start())
	return s
}

func unpack(t *testing.T, fixture, dir string) {
	file := must.Get(os.Open(fixture))
	defer file.Close()
	archive := tar.NewReader(must.Get(gzip.NewReader(file)))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		must.Do(t, err)
		path := filepath.Join(dir, filepath.FromSlash(header.Name))
		if header.Typeflag == tar.TypeDir {
			must.Do(t, os.MkdirAll(path, 0o700))
		} else {
			must.Do(t, os.WriteFile(path, must.Get(io.ReadAll(archive)), 0o600))
		}
	}
}

func readJSON(t *testing.T, path string, into any) {
	must.Do(t, json.Unmarshal(must.Get(os.ReadFile(path)), into))
}

// takeFreePorts edits only the addresses in each node.json, since the release's ports may be in use by now.
func (s *site) takeFreePorts() {
	ports, claim, err := local.ClaimPorts(3 * len(s.File.Nodes))
	must.Do(s.t, err)
	s.t.Cleanup(func() { claim.Close() })
	all := make([]upgrade.Object, len(s.File.Nodes))
	var moves []peer.Move
	for i, node := range s.File.Nodes {
		readJSON(s.t, s.SettingsPath(node.Name), &all[i])
		address := func(offset int) string { return fmt.Sprint("127.0.0.1:", ports.First+3*i+offset) }
		listen, peerListen := address(0), address(1)
		if node.OperatorURL != "" {
			all[i]["operatorListen"], s.File.Nodes[i].OperatorURL = address(2), "http://"+address(2)
		}
		moves = append(moves, peer.Move{Node: node.Name, From: upgrade.Text(all[i], "peerListen"), To: peerListen})
		all[i]["listen"], all[i]["peerListen"], s.File.Nodes[i].URL = listen, peerListen, "http://"+listen
	}
	for i, node := range s.File.Nodes {
		all[i]["movedPeers"] = moves
		must.Do(s.t, os.WriteFile(s.SettingsPath(node.Name), must.Get(json.Marshal(all[i])), 0o600))
	}
}

// announcePorts puts the new addresses into the map and cluster.json, by which the command line finds the nodes.
func (s *site) announcePorts() {
	for _, node := range s.File.Nodes {
		var settings upgrade.Object
		readJSON(s.t, s.SettingsPath(node.Name), &settings)
		moved := upgrade.Object{"name": node.Name, "url": node.URL, "peerAddress": settings["peerListen"]}
		s.do(upgrade.Call{To: upgrade.Authority, Method: "Cluster/SetAddress", Request: upgrade.Object{"node": moved}})
	}
	must.Do(s.t, os.WriteFile(filepath.Join(s.Dir, "cluster.json"), must.Get(json.Marshal(s.File)), 0o600))
}
