package peer

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// ServerName is in every node's certificate. It lets the TLS library verify the
// chain wherever the node runs; which node it is comes from the URI.
const ServerName = "peer.rootfence.invalid"

// protocol names the wire format, which is agreed through ALPN.
const protocol = "rootfence-peer/2"

const (
	uriScheme = "rootfence"
	nodePath  = "/node/"
	hostsPath = "/hosts/"
)

// URIs returns the names in a node's certificate: its id, and each service that it hosts, or topology.KindAuthority.
func URIs(cluster string, node topology.NodeID, hosts []string) []*url.URL {
	uris := []*url.URL{{Scheme: uriScheme, Host: cluster, Path: nodePath + strconv.FormatUint(uint64(node), 10)}}
	for _, owner := range hosts {
		uris = append(uris, &url.URL{Scheme: uriScheme, Host: cluster, Path: hostsPath + owner})
	}
	return uris
}

// namesUnder returns what follows a path in each of the cluster's URIs in the certificate.
func namesUnder(certificate *x509.Certificate, cluster, path string) (names []string) {
	for _, uri := range certificate.URIs {
		if name, found := strings.CutPrefix(uri.Path, path); found && uri.Scheme == uriScheme && uri.Host == cluster {
			names = append(names, name)
		}
	}
	return names
}

// Identify returns the node of the cluster that a certificate names. It does not verify the certificate.
func Identify(certificate *x509.Certificate, cluster string) (topology.NodeID, error) {
	for _, digits := range namesUnder(certificate, cluster, nodePath) {
		if id, err := strconv.ParseUint(digits, 10, 64); err == nil && id != 0 {
			return topology.NodeID(id), nil
		}
	}
	return 0, fmt.Errorf("the certificate of %q names no node of cluster %s", certificate.Subject.CommonName, cluster)
}

// Digest names a CA in the cluster map.
func Digest(authority *x509.Certificate) string {
	sum := sha256.Sum256(authority.Raw)
	return hex.EncodeToString(sum[:])
}

// explainHandshake adds the likely cause to a disagreement about ALPN, for which package tls has no type.
func explainHandshake(err error) error {
	if !strings.Contains(err.Error(), "application protocol") {
		return err
	}
	return fmt.Errorf("the other end has another moveId in its node.json, so it is of a copy of this cluster, or one "+
		"of the two lacks its files from the last `node set-address --offline` (%w)", err)
}

func newTLSConfig(c Config) *tls.Config {
	// A node of any release refuses a protocol that it does not know, so the original need not know of moves.
	spoken := protocol
	if c.MoveID != "" {
		spoken += "/" + c.MoveID
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.Certificate},
		RootCAs:      c.Authorities,
		ClientCAs:    c.Authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   ServerName,
		NextProtos:   []string{spoken},
		// Every connection proves its certificate afresh.
		SessionTicketsDisabled: true,
		// Small first records help a browser to paint early, and only cost CPU here.
		DynamicRecordSizingDisabled: true,
	}
}

// identity is what a finished handshake proved about the other end.
type identity struct {
	node topology.NodeID
	// issuer is the Digest of its certificate's CA.
	issuer string
	hosts  []string
}

// identify returns the other end of a finished handshake, or why it is refused.
func (t *Transport) identify(conn *tls.Conn) (*identity, error) {
	state, m := conn.ConnectionState(), t.clusterMap.Load()
	if state.NegotiatedProtocol == "" {
		return nil, fmt.Errorf("the other end does not speak %s", protocol)
	}
	chain := state.VerifiedChains[0]
	node, err := Identify(chain[0], m.Proto.ClusterId)
	if err != nil {
		return nil, err
	}
	other := &identity{
		node: node, issuer: Digest(chain[len(chain)-1]), hosts: namesUnder(chain[0], m.Proto.ClusterId, hostsPath),
	}
	if err := other.check(m); err != nil {
		return nil, err
	}
	t.met.Store(node, other)
	return other, nil
}

// check accepts a node that the map lacks: it may be new, and this node's map old.
func (i *identity) check(m *topology.Map) error {
	if m.Node(i.node).GetRemoved() {
		return fmt.Errorf("node %s was removed from the cluster; stop it", m.NodeName(i.node))
	}
	if slices.Contains(m.Proto.Retired.GetAuthorities(), i.issuer) {
		return fmt.Errorf("the certificate of node %s is from a retired CA; give it its keys.json", m.NodeName(i.node))
	}
	return nil
}

// Certified returns what a node's certificate said that it hosts, at the last handshake with it.
func (t *Transport) Certified(node topology.NodeID) []string {
	if other, found := t.met.Load(node); found {
		return other.(*identity).hosts
	}
	return nil
}
