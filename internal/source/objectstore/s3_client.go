package objectstore

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	s3Scheme = "s3://"
	// maxIdleConnections covers the parallel read-ahead of a worker's slots.
	maxIdleConnections = 64
)

// openS3 returns the store at BUCKET[/PREFIX]. It sends no request.
func openS3(bucketPath string) (Store, error) {
	bucket, prefix, _ := strings.Cut(bucketPath, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("expected s3://BUCKET[/PREFIX], with credentials in the environment: %w", err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	environment, err := loadS3Environment(context.Background())
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(environment.endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	store := &s3Store{environment: environment, transport: transport, bucket: bucket, prefix: prefix}
	return store, store.selectRegion(environment.region)
}

// s3Clients address the bucket in one region.
type s3Clients struct {
	// reader makes one attempt, because retryRequest also covers a failure within the response body.
	reader, writer minio.Core
	region         string
}

func (s *s3Store) selectRegion(region string) (err error) {
	newClient := func(maxAttempts int) (*minio.Client, error) {
		return minio.New(s.environment.endpoint.Host, &minio.Options{
			Creds: credentials.New(s.environment.credentials), Region: region, Secure: s.environment.endpoint.Scheme == "https",
			Transport: s.transport, MaxRetries: maxAttempts,
		})
	}
	clients := &s3Clients{region: region}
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
	if response.StatusCode == http.StatusBadRequest && response.Region == "" {
		// The response to a HEAD request has no body that could name the region.
		var options minio.GetObjectOptions
		options.Set("Range", "bytes=0-0")
		body, _, _, err := used.reader.GetObject(ctx, s.bucket, s.prefix+object.Name, options)
		if response = minio.ToErrorResponse(err); err == nil {
			body.Close()
		}
	}
	return response.StatusCode < http.StatusNotFound && response.Region != "" && response.Region != used.region &&
		s.selectRegion(response.Region) == nil
}
