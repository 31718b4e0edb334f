package rpc

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/dimora/playhead/internal/credential/pki"
)

func issueTransport(t *testing.T, authorityDirectory, name string) Transport {
	require.NoError(t, pki.Issue(t.Context(), authorityDirectory, name, time.Hour))
	transport, err := Security{TLSDirectory: filepath.Join(authorityDirectory, name)}.NewTransport()
	require.NoError(t, err)
	return transport
}

func callServer(t *testing.T, client, serverTransport Transport) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := serverTransport.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = Serve(t.Context(), server, listener) }()
	connection, err := client.Dial(listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	return err
}

func TestBothSidesMustBeMembers(t *testing.T) {
	authority, foreignAuthority := t.TempDir(), t.TempDir()
	member := issueTransport(t, authority, "first")
	require.WithinDuration(t, time.Now().Add(time.Hour), member.ExpiresAt, time.Minute)
	require.NoError(t, callServer(t, issueTransport(t, authority, "second"), member))
	require.Error(t, callServer(t, Transport{}, member), "plaintext client")
	require.Error(t, callServer(t, member, Transport{}), "plaintext server")

	// The foreign peer trusts the cluster's authority, so only the member can refuse.
	issueTransport(t, foreignAuthority, "foreign")
	memberConfig, _, err := pki.LoadTLSConfig(filepath.Join(authority, "first"))
	require.NoError(t, err)
	config, _, err := pki.LoadTLSConfig(filepath.Join(foreignAuthority, "foreign"))
	require.NoError(t, err)
	config.RootCAs, config.ClientCAs = memberConfig.RootCAs, memberConfig.ClientCAs
	require.Error(t, callServer(t, Transport{Credentials: credentials.NewTLS(config)}, member), "foreign client")
	require.Error(t, callServer(t, member, Transport{Credentials: credentials.NewTLS(config)}), "foreign server")
	config.Certificates = nil
	require.Error(t, callServer(t, Transport{Credentials: credentials.NewTLS(config)}, member), "client without a certificate")
}

func TestExpiredCertificateFailsAtStart(t *testing.T) {
	authority := t.TempDir()
	require.NoError(t, pki.Issue(t.Context(), authority, "node", -time.Minute))
	_, err := Security{TLSDirectory: filepath.Join(authority, "node")}.NewTransport()
	require.ErrorContains(t, err, "expired")
}

// CheckAddress only parses its argument, so this test opens no socket.
func TestPlaintextIsConfinedToLoopback(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "127.8.9.1:1", "[::1]:1", "localhost:1"} {
		require.NoError(t, Transport{}.CheckAddress(address))
	}
	member := issueTransport(t, t.TempDir(), "node")
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "192.0.2.1:1", "store.invalid:1", "localhost.invalid:1"} {
		require.ErrorContains(t, Transport{}.CheckAddress(address), "--tls-dir")
		require.NoError(t, Transport{IsInsecure: true}.CheckAddress(address))
		require.NoError(t, member.CheckAddress(address))
	}
}
