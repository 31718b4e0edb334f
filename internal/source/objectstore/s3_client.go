package objectstore

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	s3Scheme = "s3://"
	// maxIdleConnections covers the parallel read-ahead of a worker's slots, and the concurrent reads of its scans.
	maxIdleConnections = 1024
)

// openS3 returns the store at BUCKET[/PREFIX]. It sends no request.
func openS3(bucketPath string, streamsUploads bool) (Store, error) {
	bucket, prefix, _ := strings.Cut(bucketPath, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("expected s3://BUCKET[/PREFIX], with credentials in the environment: %w", err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	if err := s3utils.CheckValidObjectNamePrefix(prefix); err != nil {
		return nil, fmt.Errorf("expected s3://BUCKET[/PREFIX]: %w", err)
	}
	adapter, err := loadS3Environment(context.Background())
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(true) // It also serves plain HTTP, to which a profile can change.
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	transport.DialContext = resetOnClose(transport.DialContext)
	store := &s3Store{credentials: adapter, transport: transport, bucket: bucket, prefix: prefix, streamsUploads: streamsUploads}
	return store, store.selectRegion(adapter.endpoint, adapter.endpoint.region)
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// resetOnClose makes a close discard the unsent data. The kernel would otherwise keep retransmitting
// a cancelled upload for minutes, which could then complete after the deletion of its object.
func resetOnClose(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
			_ = tcpConnection.SetLinger(0) // It fails only for a closed connection.
		}
		return connection, err
	}
}

// s3Clients address the bucket in one region.
type s3Clients struct {
	// reader makes one attempt, because retryRequest also covers a failure within the response body.
	reader, writer minio.Core
	endpoint       s3Endpoint
	region         string
}

// loadClients follows a change of the profile's endpoint.
func (s *s3Store) loadClients() *s3Clients {
	if endpoint := s.credentials.getEndpoint(); endpoint != s.clients.Load().endpoint {
		_ = s.selectRegion(endpoint, endpoint.region) // The old clients refuse every request.
	}
	return s.clients.Load()
}

func (s *s3Store) selectRegion(endpoint s3Endpoint, region string) (err error) {
	newClient := func(maxAttempts int) (*minio.Client, error) {
		return minio.New(endpoint.host, &minio.Options{
			Creds: credentials.New(endpointCredentials{s.credentials, endpoint}), Region: region, Secure: endpoint.isSecure,
			Transport: metadataFilter{s.transport}, MaxRetries: maxAttempts,
		})
	}
	clients := &s3Clients{endpoint: endpoint, region: region}
	if clients.reader.Client, err = newClient(1); err != nil {
		return err
	}
	if clients.writer.Client, err = newClient(minio.MaxRetry); err == nil {
		s.clients.Store(clients)
	}
	return err
}

// followRegion moves to the bucket's region, if that explains why a request of used failed for object.
func (s *s3Store) followRegion(ctx context.Context, used *s3Clients, object Object, failure error) (hasMoved bool) {
	response := minio.ToErrorResponse(failure)
	if response.StatusCode == http.StatusBadRequest && response.Region == "" && !isThrottling(failure) {
		// The response to a HEAD request has no body that could name the region.
		var options minio.GetObjectOptions
		options.Set("Range", "bytes=0-0")
		body, _, _, err := used.reader.GetObject(ctx, s.bucket, s.prefix+object.Name, options)
		if response = minio.ToErrorResponse(err); err == nil {
			body.Close()
		}
	}
	return response.StatusCode < http.StatusNotFound && response.Region != "" && response.Region != used.region &&
		s.selectRegion(used.endpoint, response.Region) == nil
}
