package node

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/keypair"
	"github.com/rootfence/rootfence/internal/server/port"
)

// ports is everything that a node listens on.
type ports struct {
	peers   net.Listener
	clients *port.Port
	// operators is nil on a node that has no such port.
	operators *port.Port
	// services has the ports of the services' own handlers, and serviceClients their client ports.
	services, serviceClients map[string]*port.Port
	all                      []net.Listener
}

func listen(c *config.Node, certificates *keypair.Served, pools pools) (*ports, error) {
	p := &ports{services: map[string]*port.Port{}, serviceClients: map[string]*port.Port{}}
	if err := p.open(c, certificates, pools); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *ports) open(c *config.Node, certificates *keypair.Served, pools pools) (err error) {
	// Without TLS the ports speak plain text, which the configuration allows only on loopback.
	var security *tls.Config
	if c.TLS != nil {
		security = certificates.ForClients()
	}
	if p.clients, err = p.addPort(c.Listen, security, pools.clients); err != nil {
		return err
	}
	if c.OperatorListen != "" {
		if p.operators, err = p.addPort(c.OperatorListen, security, pools.operators); err != nil {
			return err
		}
	}
	for _, s := range c.Services {
		if s.Listen != "" {
			if p.services[s.Name], err = p.addPort(s.Listen, security, pools.clients); err != nil {
				return err
			}
		}
		if s.ClientListen != "" {
			if p.serviceClients[s.Name], err = p.addPort(s.ClientListen, security, pools.clients); err != nil {
				return err
			}
		}
	}
	p.peers, err = p.add(c.PeerListen)
	return err
}

func (p *ports) addPort(address string, security *tls.Config, pool *connlimit.Pool) (*port.Port, error) {
	listener, err := p.add(address)
	if err != nil {
		return nil, err
	}
	return port.New(listener, security, pool), nil
}

func (p *ports) add(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; check that this node is not running already, "+
			"and that the address is this machine's", err)
	}
	p.all = append(p.all, listener)
	return listener, nil
}

func (p *ports) close() {
	for _, listener := range p.all {
		listener.Close()
	}
}
