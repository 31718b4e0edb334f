// Package pki issues and loads the certificates with which nodes authenticate each other.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
)

const (
	// memberName is the DNS name in every node certificate. A certificate proves
	// membership of the cluster, not an address, so nodes move without reissue.
	memberName = "node.playhead.internal"

	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	nodeCertificateFile      = "node.crt"
	nodeKeyFile              = "node.key"
)

// LoadTLSConfig returns the TLS 1.3 configuration, for both clients and servers,
// of a node's directory. It fails for a certificate that peers would reject.
func LoadTLSConfig(directory string) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, nodeCertificateFile), filepath.Join(directory, nodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the node certificate: %w", err)
	}
	authorityText, err := os.ReadFile(filepath.Join(directory, authorityCertificateFile))
	if err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{DNSName: memberName, Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	if !options.Roots.AppendCertsFromPEM(authorityText) {
		return nil, fmt.Errorf("%s in %s holds no PEM certificate", authorityCertificateFile, directory)
	}
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := pair.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify %s in %s: %w", nodeCertificateFile, directory, err)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair},
		ServerName: memberName, RootCAs: options.Roots,
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: options.Roots,
	}, nil
}
