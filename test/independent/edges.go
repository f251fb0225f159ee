package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/rootfence/rootfence/client"
)

const edgesOfACluster = 2

var edgeFaults = []faultKind{
	{"kill an edge", 2, func(b *blow) error { return b.interruptEdge(b.cluster.Kill, b.cluster.Restart) }},
	{"restart an edge", 1, func(b *blow) error { return b.interruptEdge(b.cluster.Terminate, b.cluster.Restart) }},
	{"pause an edge", 2, func(b *blow) error { return b.interruptEdge(b.cluster.Pause, b.cluster.Resume) }},
	{"cut off an edge", 2, func(b *blow) error {
		b.victim = b.anyEdge()
		return b.partition(b.allNodes(), b.allNodes())
	}},
}

// injectEdgeFaults runs beside the nodes' faults, until the site is closing.
func (s *site) injectEdgeFaults(ctx context.Context, log func(string, ...any)) error {
	if s.kind != withEdges {
		return nil
	}
	b := &blow{site: s, ctx: ctx, random: newDice(s.seed, 1<<41)}
	return b.injectBeside(edgeFaults, 3*time.Second, log)
}

func (b *blow) anyEdge() *node {
	edge := pick(b.random, b.cluster.File.Edges)
	return &node{name: edge.Name, url: edge.URL}
}

func (b *blow) interruptEdge(interrupt, undo func(name string) error) error {
	edge := b.anyEdge()
	if err := interrupt(edge.name); err != nil {
		return err
	}
	sleep(b.ctx, b.moment())
	if err := undo(edge.name); err != nil {
		return err
	}
	b.persist(b.ctx, edge.name+" getting ready", func() (bool, error) {
		err := b.ready(edge)
		return err == nil, err
	})
	return nil
}

// orEdge puts an edge in the node's place for half of the calls, in a cluster that has edges.
func (s *site) orEdge(n *node, service string) *node {
	urls := s.cluster.EdgeURLs(service)
	if s.kind != withEdges || len(urls) == 0 || rand.IntN(2) == 0 {
		return n
	}
	s.count(edgeCallsCount, 1)
	url := urls[rand.IntN(len(urls))]
	return &node{name: "the edge at " + url, url: url}
}

// connectToEdges gives each service a client that knows only its edges.
func (s *site) connectToEdges(ctx context.Context) error {
	s.edgeClients = map[string]*client.Client{}
	for _, service := range s.services {
		if urls := s.cluster.EdgeURLs(service); len(urls) > 0 {
			s.insist(ctx, "connecting to the edges of "+service, func() error {
				c, err := client.New(ctx, client.Config{URLs: urls, Key: s.cluster.File.OperatorKey})
				if err == nil {
					s.edgeClients[service], s.held = c, append(s.held, c)
				}
				return err
			})
		}
	}
	return ctx.Err()
}

// clientFor sends half of the calls that name no node through an edge, in a cluster that has edges.
func (s *story) clientFor(t shot) *client.Client {
	if c := s.edgeClients[t.route.service]; c != nil && t.options.Node == "" && rand.IntN(2) == 0 {
		return c
	}
	return s.client
}
