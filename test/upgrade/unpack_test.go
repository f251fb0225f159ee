package upgrade_test

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/lockfile"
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

// unpackSite starts no node.
func unpackSite(t *testing.T, fixture string) *site {
	dir := t.TempDir()
	unpack(t, "testdata/"+fixture+".tar.gz", dir)
	s := &site{Cluster: must.Get(upgrade.Open(dir, localtest.Binary(t))), t: t}
	readJSON(t, filepath.Join(dir, upgrade.RecordFile), &s.record)
	s.takeFreePorts()
	s.passForOriginals()
	t.Cleanup(func() {
		s.Stop(syscall.SIGKILL)
		for _, node := range s.Names() {
			if t.Failed() {
				t.Logf("the log of %s ends with:\n%s", node, local.Tail(s.LogPath(node)))
			}
		}
	})
	return s
}

func (s *site) archiveDir() string { return filepath.Join(s.Dir, upgrade.ArchiveDir) }

func (s *site) dataDir(node string) string { return filepath.Join(s.Dir, "data", node) }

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

// passForOriginals makes the directories those that an upgrade finds in place. From version 7 each has a file that is
// named for its own time of birth, by which the nodes would know that these are copies, and wait for a vouch.
func (s *site) passForOriginals() {
	for _, path := range must.Get(filepath.Glob(filepath.Join(s.dataDir("*"), "born-*"))) {
		file := must.Get(os.Open(path))
		born := lockfile.BirthTime(int(file.Fd()))
		must.Do(s.t, errors.Join(file.Close(), os.Rename(path, filepath.Join(filepath.Dir(path), "born-"+born))))
	}
}

func readJSON(t *testing.T, path string, into any) {
	must.Do(t, json.Unmarshal(must.Get(os.ReadFile(path)), into))
}

// takeFreePorts edits only the addresses and the archive's place in each node.json,
// since the release's ports may be in use by now.
func (s *site) takeFreePorts() {
	names, ports := s.Names(), s.otherPorts(local.ClaimPorts)
	free := map[string]string{}
	move := func(text string) string {
		return loopbackAddress.ReplaceAllStringFunc(text, func(old string) string {
			if free[old] == "" {
				free[old] = fmt.Sprint("127.0.0.1:", ports.First+len(free))
			}
			return free[old]
		})
	}
	all := make([]upgrade.Object, len(names))
	var moves []peer.Move
	for i, name := range names {
		readJSON(s.t, s.SettingsPath(name), &all[i])
		from := upgrade.Text(all[i], "peerListen")
		moves = append(moves, peer.Move{Node: name, From: from, To: move(from)})
		moveListeners(all[i], move)
	}
	for i, node := range s.File.Nodes {
		s.File.Nodes[i].URL, s.File.Nodes[i].OperatorURL = move(node.URL), move(node.OperatorURL)
	}
	for i, name := range names {
		all[i]["movedPeers"] = moves
		if archive, ok := all[i]["archive"].(upgrade.Object); ok {
			archive["location"] = s.archiveDir()
		}
		must.Do(s.t, os.WriteFile(s.SettingsPath(name), must.Get(json.Marshal(all[i])), 0o600))
	}
}

// otherPorts claims ports, and never those that the release ran on. The map still lists those, and a node dials them
// whenever a peer's new address refuses. A release's fixtures share their keys, so the nodes of a parallel test would
// take this cluster's for their own peers.
func (s *site) otherPorts(claim func(count int) (local.PortRange, io.Closer, error)) local.PortRange {
	const portsOfANode = 8
	hadByRelease := func(ports local.PortRange) bool {
		return slices.ContainsFunc(s.File.Nodes, func(node client.ClusterNode) bool {
			return ports.Has(int(netip.MustParseAddrPort(loopbackAddress.FindString(node.URL)).Port()))
		})
	}
	for {
		ports, claimed, err := claim(portsOfANode * len(s.Names()))
		must.Do(s.t, err)
		s.t.Cleanup(func() { claimed.Close() })
		if !hadByRelease(ports) {
			return ports
		}
	}
}

func TestAFixtureNeverRunsAtItsReleasesPorts(t *testing.T) {
	dir := t.TempDir()
	unpack(t, "testdata/d3020d9e-stopped.tar.gz", dir)
	s := &site{Cluster: must.Get(upgrade.Open(dir, "")), t: t}
	const releases, next = 21376, 21440
	offers := []int{releases, next}
	got := s.otherPorts(func(int) (offer local.PortRange, _ io.Closer, _ error) {
		offer, offers = local.PortRange{First: offers[0], Blocks: 1}, offers[1:]
		return offer, io.NopCloser(nil), nil
	})
	if got.First != next {
		t.Errorf("the fixture got the ports from %d", got.First)
	}
}

var loopbackAddress = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// moveListeners changes each address that a node, or one of its services, listens on.
func moveListeners(value any, move func(string) string) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			moveListeners(item, move)
		}
	case upgrade.Object:
		for name, item := range value {
			if text, ok := item.(string); ok && strings.HasSuffix(strings.ToLower(name), "listen") {
				value[name] = move(text)
			} else {
				moveListeners(item, move)
			}
		}
	}
}

// announcePorts puts the new addresses into the map and cluster.json, by which the command line finds the nodes.
func (s *site) announcePorts() {
	for _, name := range s.Names() {
		var settings upgrade.Object
		readJSON(s.t, s.SettingsPath(name), &settings)
		url := "http://" + upgrade.Text(settings, "listen")
		moved := upgrade.Object{"name": name, "url": url, "peerAddress": settings["peerListen"]}
		s.do(upgrade.Call{To: upgrade.Authority, Method: "Cluster/SetAddress", Request: upgrade.Object{"node": moved}})
	}
	must.Do(s.t, os.WriteFile(filepath.Join(s.Dir, "cluster.json"), must.Get(json.Marshal(s.File)), 0o600))
}
