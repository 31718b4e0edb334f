// Package pki issues and loads the certificates with which nodes authenticate each other.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// MemberName is the DNS name in every node certificate. A certificate proves
	// membership of the cluster, not an address, so nodes move without reissue.
	MemberName = "node.playhead.internal"

	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	nodeCertificateFile      = "node.crt"
	nodeKeyFile              = "node.key"
)

// LoadTLSConfig returns the TLS 1.3 configuration, for both clients and servers,
// of a node's directory, and the earliest expiry in its chain. It fails for a certificate that peers would reject.
func LoadTLSConfig(directory string) (config *tls.Config, expiresAt time.Time, err error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, nodeCertificateFile), filepath.Join(directory, nodeKeyFile))
	if err != nil {
		return nil, expiresAt, fmt.Errorf("load the node certificate: %w", err)
	}
	authorityText, err := os.ReadFile(filepath.Join(directory, authorityCertificateFile))
	if err != nil {
		return nil, expiresAt, err
	}
	options := x509.VerifyOptions{DNSName: MemberName, Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	if !options.Roots.AppendCertsFromPEM(authorityText) {
		return nil, expiresAt, fmt.Errorf("%s in %s holds no PEM certificate", authorityCertificateFile, directory)
	}
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, expiresAt, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := pair.Leaf.Verify(options)
	if err != nil {
		return nil, expiresAt, fmt.Errorf("verify %s in %s: %w", nodeCertificateFile, directory, err)
	}
	earliest := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair},
		ServerName: MemberName, RootCAs: options.Roots,
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: options.Roots,
	}, earliest.NotAfter, nil
}
