package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/rootfence/rootfence/client"
)

const probeTimeout = 2 * time.Second

// WaitReady waits until every process that is not killed or paused is ready, each
// of its groups has a leader, and each of its partitions a current view. It fails
// at once if a process has crashed.
func (c *Cluster) WaitReady(ctx context.Context) error {
	web, err := probeClient(c.File)
	if err != nil {
		return err
	}
	defer web.CloseIdleConnections()
	for _, upstream := range c.File.Upstreams {
		err := c.await(ctx, upstreamName(upstream.Service), func() error { return probeListener(upstream.Address) })
		if err != nil {
			return err
		}
	}
	for _, node := range c.File.Processes() {
		if err := c.await(ctx, node.Name, func() error { return probeNode(web, node.URL) }); err != nil {
			return err
		}
	}
	for _, edge := range c.File.Edges {
		if err := c.await(ctx, edge.Name, func() error { return probeNode(web, edge.URL) }); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) await(ctx context.Context, name string, probe func() error) error {
	return poll(ctx, func() (bool, error) {
		if err := c.Crashes(); err != nil {
			return true, err
		}
		err := c.with(name, func(p *process) error {
			if p.doomed.Load() || p.paused.Load() {
				return nil
			}
			return probe()
		})
		if err != nil {
			return false, fmt.Errorf("%s is not ready: %w; see %s", name, err, c.LogPath(name))
		}
		return true, nil
	})
}

func probeClient(file *client.ClusterFile) (*http.Client, error) {
	access, err := file.Config()
	if err != nil {
		return nil, err
	}
	return &http.Client{Timeout: probeTimeout, Transport: &http.Transport{TLSClientConfig: access.TLS}}, nil
}

func probeListener(address string) error {
	conn, err := net.DialTimeout("tcp", address, probeTimeout)
	if err != nil {
		return err
	}
	return conn.Close()
}

func probeNode(web *http.Client, url string) error {
	reply, err := web.Get(url + "/readyz?leaders")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(io.LimitReader(reply.Body, 4<<10))
	if err == nil && reply.StatusCode != http.StatusOK {
		return errors.New(strings.ReplaceAll(strings.TrimSpace(string(text)), "\n", "; "))
	}
	return err
}
