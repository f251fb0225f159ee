package node

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/rootfence/rootfence/internal/server/config"
)

// ports is everything that a node listens on.
type ports struct {
	peers    net.Listener
	clients  *port
	services map[string]*port
	all      []net.Listener
}

func listen(c *config.Node, certificates *certificates) (*ports, error) {
	p := &ports{services: map[string]*port{}}
	if err := p.open(c, certificates); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *ports) open(c *config.Node, certificates *certificates) error {
	// Without TLS the ports speak plain text, which the configuration allows only on loopback.
	var security *tls.Config
	if c.TLS != nil {
		security = certificates.forClients()
	}
	clients, err := p.add(c.Listen)
	if err != nil {
		return err
	}
	p.clients = newPort(clients, security)
	for _, s := range c.Services {
		if s.Listen == "" {
			continue
		}
		listener, err := p.add(s.Listen)
		if err != nil {
			return err
		}
		p.services[s.Name] = newPort(listener, security)
	}
	p.peers, err = p.add(c.PeerListen)
	return err
}

func (p *ports) add(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; check that this node is not running already, and that the address is this machine's", err)
	}
	p.all = append(p.all, listener)
	return listener, nil
}

func (p *ports) close() {
	for _, listener := range p.all {
		listener.Close()
	}
}
