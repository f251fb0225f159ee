package peer

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// ServerName is in every node's certificate. It lets the TLS library verify the
// chain wherever the node runs; which node it is comes from the URI.
const ServerName = "peer.rootfence.invalid"

// protocol is the version of the wire format, agreed through ALPN.
const protocol = "rootfence-peer/1"

const (
	uriScheme = "rootfence"
	uriPath   = "/node/"
)

// URI returns the name that a node's certificate must carry.
func URI(cluster string, node topology.NodeID) *url.URL {
	return &url.URL{Scheme: uriScheme, Host: cluster, Path: uriPath + strconv.FormatUint(uint64(node), 10)}
}

// Identify returns the node of the cluster that a certificate names. It does not verify the certificate.
func Identify(certificate *x509.Certificate, cluster string) (topology.NodeID, error) {
	for _, uri := range certificate.URIs {
		digits, isNode := strings.CutPrefix(uri.Path, uriPath)
		if id, err := strconv.ParseUint(digits, 10, 64); isNode && err == nil && id != 0 && uri.Scheme == uriScheme && uri.Host == cluster {
			return topology.NodeID(id), nil
		}
	}
	return 0, fmt.Errorf("the certificate of %q names no node of cluster %s", certificate.Subject.CommonName, cluster)
}

func newTLSConfig(c Config) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.Certificate},
		RootCAs:      c.Authorities,
		ClientCAs:    c.Authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   ServerName,
		NextProtos:   []string{protocol},
		// Every connection proves its certificate afresh.
		SessionTicketsDisabled: true,
		// Small first records help a browser to paint early, and only cost CPU here.
		DynamicRecordSizingDisabled: true,
	}
}

// identify returns the node at the other end of a finished handshake. A node that
// the map lacks is welcome: it may be new, and this node's map old.
func (t *Transport) identify(conn *tls.Conn) (topology.NodeID, error) {
	state, m := conn.ConnectionState(), t.clusterMap.Load()
	if state.NegotiatedProtocol != protocol {
		return 0, fmt.Errorf("the other end does not speak %s", protocol)
	}
	id, err := Identify(state.PeerCertificates[0], m.Proto.ClusterId)
	if err == nil && m.Node(id).GetRemoved() {
		return 0, fmt.Errorf("node %s was removed from the cluster; stop it", m.Node(id).Name)
	}
	return id, err
}
