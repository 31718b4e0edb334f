package rpc

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/credentials"

	"github.com/dimora/playhead/internal/credential/pki"
)

// Security holds the flags of every command that connects to nodes.
type Security struct {
	// TLSDirectory holds the files that pki.Issue writes. Empty means plaintext.
	TLSDirectory string
	// IsInsecure opts out of the requirement for mutual TLS and tokens off loopback.
	IsInsecure bool
}

// AddFlags registers --tls-dir and --insecure on flags.
func (s *Security) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.TLSDirectory, "tls-dir", "", "directory written by \"playhead certs\"; enables mutual TLS between nodes")
	flags.BoolVar(&s.IsInsecure, "insecure", false, "allow addresses other than loopback without mutual TLS or tokens")
	_ = cobra.MarkFlagDirname(flags, "tls-dir")
}

// NewTransport loads the certificates, if any.
func (s Security) NewTransport() (Transport, error) {
	if s.TLSDirectory == "" {
		return Transport{IsInsecure: s.IsInsecure}, nil
	}
	config, expiresAt, err := pki.LoadTLSConfig(s.TLSDirectory)
	if err != nil {
		return Transport{}, fmt.Errorf("--tls-dir: %w", err)
	}
	return Transport{Credentials: credentials.NewTLS(config), ExpiresAt: expiresAt}, nil
}

// CheckAddress fails if the transport may not listen on or dial address.
func (t Transport) CheckAddress(address string) error {
	if t.Credentials != nil || t.IsInsecure || IsLoopback(address) {
		return nil
	}
	return fmt.Errorf("%s is not a loopback address, so mutual TLS is required: "+
		"run \"playhead certs\" and pass --tls-dir, or opt out with --insecure", address)
}

// IsLoopback reports whether the host of HOST:PORT is "localhost" or a loopback
// IP address. Other names are not resolved, because their addresses can change.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
