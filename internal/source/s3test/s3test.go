// Package s3test runs SeaweedFS, a real S3 server, on loopback for tests.
package s3test

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/freeport"
)

const (
	// Location is a prefix within the bucket that Start creates.
	Location = "s3://" + bucket + "/titles"

	bucket               = "archive"
	accessKey, secretKey = "test-access-key", "test-secret-key"
	region               = "us-east-1"
	startTimeout         = time.Minute
	accessConfig         = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
)

// Start runs a server until the test ends, points the AWS environment variables
// at it, and returns its URL. It skips the test if "weed" is not on PATH.
// A new server delays one of the first writes by about 15 s, so tests share one.
func Start(t testing.TB) string {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("weed is not on PATH: install seaweedfs from conda-forge")
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(accessConfig), 0o600))
	portArguments, address := allocatePorts(t)
	command := exec.CommandContext(t.Context(), "weed", append([]string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=1024",
		"-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.ip.bind=127.0.0.1", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock",
	}, portArguments...)...)
	var log strings.Builder
	command.Dir, command.Stderr = directory, &log
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() {
			t.Log(log.String()[max(log.Len()-2000, 0):])
		}
	})
	createBucket(t, address)
	SetEnvironment(t, "http://"+address)
	return "http://" + address
}

// SetEnvironment hides the machine's AWS configuration, and points S3 and STS at endpointURL, until the test ends.
func SetEnvironment(t testing.TB, endpointURL string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
			require.NoError(t, os.Unsetenv(name))
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_ENDPOINT_URL", endpointURL)
	t.Setenv("AWS_ENDPOINT_URL_STS", endpointURL) // The SDK's credential providers ignore AWS_ENDPOINT_URL.
	t.Setenv("AWS_REGION", region)
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
}

func allocatePorts(t testing.TB) (arguments []string, s3Address string) {
	var ports freeport.Allocator
	t.Cleanup(ports.Close)
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			address, err := ports.AllocateAddress("127.0.0.1")
			require.NoError(t, err)
			arguments = append(arguments, fmt.Sprintf("-%s.%s=%d", service, flag, netip.MustParseAddrPort(address).Port()))
			s3Address = address
		}
	}
	return arguments, s3Address
}

// createBucket waits until the server accepts a write.
func createBucket(t testing.TB, address string) {
	client, err := minio.New(address,
		&minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_ = client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{})
		_, err := client.PutObject(t.Context(), bucket, "outside-prefix", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		require.NoError(attempt, err)
	}, startTimeout, 100*time.Millisecond)
}
