package edge

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
)

const (
	// refreshInterval is how often the edge asks some node for a newer map.
	refreshInterval = 500 * time.Millisecond
	// silenceLimit is how long the edge may be cut off from the cluster before it is not ready.
	silenceLimit = 2 * time.Second
	// strandedLimit takes its place once there is a sign that a busy edge cannot explain: a node has answered that is
	// cut off too, or the client has given up most nodes. Callers then move before they have spent their retries.
	strandedLimit = time.Second
	// lastNodesFile is in the data directory. With it an edge starts after every node in edge.json was replaced.
	lastNodesFile = "nodes.json"
)

type lastNodes struct {
	Version int               `json:"version"`
	Cluster string            `json:"cluster"`
	URLs    map[string]string `json:"urls"`
}

// uplink is the edge's one client of the nodes. That has no API key, so no caller can borrow one.
type uplink struct {
	*client.Client
	config *config.Edge
	log    *slog.Logger
	// nodes has the URLs that were last saved.
	nodes atomic.Pointer[map[string]string]
	// heardAt is when the edge last reached the cluster.
	heardAt atomic.Pointer[time.Time]
	// strandedAfter is what heardAt was when a node last answered that had lost its leaders.
	strandedAfter atomic.Pointer[time.Time]
}

// connect waits until a node of the edge's own cluster answers, or ctx ends.
func connect(ctx context.Context, c *config.Edge, log *slog.Logger) (*uplink, error) {
	u := &uplink{config: c, log: log}
	var last lastNodes
	if config.ReadJSON(u.lastNodesPath(), &last) != nil || last.Cluster != c.Cluster {
		last.URLs = nil
	}
	maps.DeleteFunc(last.URLs, func(_, url string) bool { return client.CheckURL(url) != nil })
	u.nodes.Store(&last.URLs)
	connected, err := u.awaitClient(ctx, "")
	if err != nil {
		return nil, err
	}
	return u, u.adopt(connected)
}

// awaitClient returns a new client with that key, once a node has answered it.
func (u *uplink) awaitClient(ctx context.Context, key string) (*client.Client, error) {
	access := u.access()
	access.Key = key
	var warnedAt time.Time
	for failures := 1; ; failures++ {
		connected, err := client.New(ctx, access)
		if !errors.Is(err, reason.Unavailable) {
			return connected, err
		}
		if time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			u.log.Warn("waiting for a node", "error", err)
		}
		if !backoff.Wait(ctx, failures) {
			return nil, ctx.Err()
		}
	}
}

func (u *uplink) adopt(connected *client.Client) error {
	if theirs := connected.Map().ClusterId; theirs != u.config.Cluster {
		return errors.Join(fmt.Errorf("this edge is of cluster %s, and its nodes' URLs answer as %s; "+
			"correct nodes in edge.json", u.config.Cluster, theirs), connected.Close())
	}
	u.Client = connected
	u.heardAt.Store(new(time.Now()))
	return nil
}

// access returns the way to the nodes, without a key.
func (u *uplink) access() client.Config {
	// A node may show clients a certificate from a public CA.
	trusted, err := x509.SystemCertPool()
	if err != nil {
		trusted = x509.NewCertPool()
	}
	trusted.AppendCertsFromPEM([]byte(u.config.Keys.Authorities))
	urls := slices.AppendSeq(slices.Collect(maps.Values(u.config.Nodes)), maps.Values(*u.nodes.Load()))
	slices.Sort(urls)
	access := client.Config{
		URLs: slices.Compact(urls), TLS: &tls.Config{RootCAs: trusted}, MoveID: new(u.config.MoveID),
	}
	if u.config.PeerProxy != "" {
		access.Dial = u.dialThroughProxy
	}
	return access
}

func (u *uplink) lastNodesPath() string { return filepath.Join(u.config.DataDir, lastNodesFile) }

func (u *uplink) dialThroughProxy(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", u.config.PeerProxy)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if err := peer.Tunnel(socket, u.config.Name, u.nodeAt(address), address); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// nodeAt returns the name of the node whose URL has that address, or "".
func (u *uplink) nodeAt(address string) string {
	for _, nodes := range []map[string]string{*u.nodes.Load(), u.config.Nodes} {
		for name, url := range nodes {
			if strings.HasSuffix(url, "://"+address) {
				return name
			}
		}
	}
	return ""
}

// follow keeps the map current until ctx ends.
func (u *uplink) follow(ctx context.Context) {
	pause.Every(ctx, refreshInterval, func() {
		asking, cancel := context.WithTimeout(ctx, silenceLimit)
		defer cancel()
		last := u.heardAt.Load()
		if u.CheckReach(asking, func() { u.strandedAfter.Store(last) }) != nil {
			return
		}
		u.heardAt.Store(new(time.Now()))
		if urls := config.NodeURLs(u.Map()); !maps.Equal(urls, *u.nodes.Swap(&urls)) {
			last := &lastNodes{Version: config.Version, Cluster: u.config.Cluster, URLs: urls}
			if err := config.WriteJSON(u.lastNodesPath(), last); err != nil {
				u.log.Warn("the next start will need a node that edge.json names", "error", err)
			}
		}
	})
}

func (u *uplink) silence() time.Duration { return time.Since(*u.heardAt.Load()) }

func (u *uplink) isCutOff(hasLostMostNodes bool) bool {
	heardAt := u.heardAt.Load()
	silence := time.Since(*heardAt)
	return silence > silenceLimit || silence > strandedLimit && (hasLostMostNodes || u.strandedAfter.Load() == heardAt)
}
