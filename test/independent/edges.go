package main

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/client"
)

const edgesOfACluster = 2

// hasEdges reports a cluster with edges. It has TLS too, as a deployed one has.
func (s *site) hasEdges() bool { return s.kind == withEdges || s.kind == withProxies }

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
	if !s.hasEdges() {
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
	if !s.hasEdges() || len(urls) == 0 || rand.IntN(2) == 0 {
		return n
	}
	url := urls[rand.IntN(len(urls))]
	return &node{name: "the edge at " + url, url: url, isEdge: true}
}

// doReusing sends a request once. It reports whether its connection has TLS, and had served an earlier request.
func doReusing(web *http.Client, request *http.Request) (_ *http.Response, reused bool, _ error) {
	// The transport would repeat a request that it can rebuild, if a connection that it has used before breaks.
	request.GetBody, request.Body = nil, struct{ io.ReadCloser }{request.Body}
	var wasUsed atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { wasUsed.Store(c.Reused) }}
	response, err := web.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	return response, err == nil && response.TLS != nil && wasUsed.Load(), err
}

// callProxy is for a cluster with edges. It sends two in three calls to an edge, and the others to their node.
func (s *site) callProxy(sender http.Client, call *http.Request, service string) (*http.Response, error) {
	sender.Transport = s.web.Transport
	if urls := s.cluster.EdgeURLs(service); rand.IntN(3) != 0 {
		call.URL.Host = strings.TrimPrefix(urls[rand.IntN(len(urls))], "https://")
		call.Host = service + ".localhost"
	}
	response, reused, err := doReusing(&sender, call)
	if reused && call.Host != call.URL.Host && response.Header.Get("Rootfence-Receipt") != "" {
		s.count(edgeProxiedCount, 1)
	}
	return response, err
}

// connectToEdges gives each service a client that knows only its edges.
func (s *site) connectToEdges(ctx context.Context, secure *tls.Config) error {
	s.edgeClients = map[string]*client.Client{}
	for _, service := range s.services {
		if urls := s.cluster.EdgeURLs(service); len(urls) > 0 {
			s.insist(ctx, "connecting to the edges of "+service, func() error {
				c, err := client.New(ctx, client.Config{URLs: urls, Key: s.cluster.File.OperatorKey, TLS: secure})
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
