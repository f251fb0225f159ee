package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/rootfence/rootfence/internal/replica/peer"
)

const validYears = 10

// KeyPair is a certificate and its private key, both as PEM.
type KeyPair struct {
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
}

func (p KeyPair) parse() (tls.Certificate, error) {
	return tls.X509KeyPair([]byte(p.Certificate), []byte(p.Key))
}

func newAuthority(clusterID string) (KeyPair, error) {
	return certify(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "rootfence cluster " + clusterID},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
}

// issue makes a certificate that names the node and what it hosts to its peers, and its machine to clients.
func issue(ca KeyPair, clusterID string, node *Placement) (KeyPair, error) {
	template := serverTemplate(node.Name, peer.ServerName, node.Host)
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	template.URIs = peer.URIs(clusterID, node.ID, node.owners())
	return issueFrom(ca, template)
}

// serverTemplate names the hosts to clients. It names loopback too, for an operator who comes through a forwarded port.
func serverTemplate(name string, hosts ...string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

func issueFrom(ca KeyPair, template *x509.Certificate) (KeyPair, error) {
	issuer, err := ca.parse()
	if err != nil {
		return KeyPair{}, fmt.Errorf("the active CA is unusable: %w", err)
	}
	return certify(template, &issuer)
}

// certify makes a key and its certificate, which is self-signed if there is no issuer.
// The key is P-256 because browsers, which open the client port too, refuse Ed25519.
func certify(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// A node whose clock is behind, by however much, must still reach its peers.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().AddDate(validYears, 0, 0)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("certifying %s: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, err
	}
	return KeyPair{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})),
		Key:         string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})),
	}, nil
}
