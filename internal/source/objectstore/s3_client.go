package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	s3Scheme          = "s3://"
	defaultS3Endpoint = "https://s3.amazonaws.com"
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
	// Reads are retried by retryRequest, which also covers a failure within the response body.
	reader, err := newS3Client(1)
	if err != nil {
		return nil, err
	}
	writer, err := newS3Client(minio.MaxRetry)
	return &s3Store{reader: reader, writer: writer, bucket: bucket, prefix: prefix}, err
}

// newS3Client configures a client from the AWS environment variables. Credentials
// come from the environment or the shared credentials file, and never from an
// instance metadata service. Without any, requests are anonymous.
func newS3Client(maxAttempts int) (*minio.Client, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultS3Endpoint))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.User != nil || len(endpoint.Path) > 1 {
		return nil, errors.New("AWS_ENDPOINT_URL is not http://HOST[:PORT] or https://HOST[:PORT]")
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	credentialsFile := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join("/", os.Getenv("HOME"), ".aws", "credentials"))
	return minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{Filename: credentialsFile},
		}),
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Secure: isSecure, Transport: transport, MaxRetries: maxAttempts,
	})
}
