// Package seaweed runs SeaweedFS, a real S3 server, for tests and chaos runs.
package seaweed

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/dimora/playhead/internal/freeport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// Bucket is the bucket that Start creates.
	Bucket = "archive"
	// LogName is the server's log within its directory.
	LogName = "weed.log"

	accessKey, secretKey = "test-access-key", "test-secret-key"
	region               = "us-east-1"
	startTimeout         = time.Minute
	accessConfig         = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
)

// Server is a running SeaweedFS. It is killed when the context of Start ends.
type Server struct {
	*exec.Cmd
	URL string
}

// Start runs "weed" in directory, on free ports of host, and returns once it accepts a write.
func Start(ctx context.Context, directory, host string) (*Server, error) {
	if err := os.WriteFile(filepath.Join(directory, "s3.json"), []byte(accessConfig), 0o600); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(directory, LogName))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, "weed",
		"-logtostderr", "server", "-dir=.", "-ip="+host, "-ip.bind="+host, "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.ip.bind="+host, "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	var ports freeport.Allocator
	defer ports.Close()
	var address string // The last one is that of S3.
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			if address, err = ports.AllocateAddress(host); err != nil {
				return nil, err
			}
			command.Args = append(command.Args, fmt.Sprintf("-%s.%s=%d", service, flag, netip.MustParseAddrPort(address).Port()))
		}
	}
	command.Dir, command.Stderr = directory, log
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &Server{Cmd: command, URL: "http://" + address}, createBucket(ctx, address)
}

// BuildEnvironment returns the variables that point S3 and STS at endpointURL, and hide the machine's AWS configuration files.
func BuildEnvironment(endpointURL string) map[string]string {
	return map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
		"AWS_REGION": region, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey,
		// The SDK's credential providers ignore AWS_ENDPOINT_URL.
		"AWS_ENDPOINT_URL": endpointURL, "AWS_ENDPOINT_URL_STS": endpointURL,
	}
}

func createBucket(ctx context.Context, address string) error {
	client, err := minio.New(address,
		&minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{})
		_, err := client.PutObject(ctx, Bucket, "outside-prefix", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		if err == nil || wait.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}
