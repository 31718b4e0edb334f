package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInstanceRoleNeedsAnExplicitSetting(t *testing.T) {
	for setting, expected := range map[string]string{"": "^$", "true": "^$", "false": "=INSTANCE/"} {
		var requestCount atomic.Int64
		metadata := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "300")
			if !strings.HasSuffix(request.URL.Path, "/mock-role") {
				fmt.Fprint(writer, "mock-role") // It is also the session token.
				return
			}
			fmt.Fprint(writer, `{"Code": "Success", "AccessKeyId": "INSTANCE", "SecretAccessKey": "secret", "Token": "token",
				"Expiration": "2999-01-01T00:00:00Z"}`)
		}))
		t.Cleanup(metadata.Close)
		authorization := startCredentialMock(t)
		t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", metadata.URL)
		if t.Setenv("AWS_EC2_METADATA_DISABLED", setting); setting == "" {
			require.NoError(t, os.Unsetenv("AWS_EC2_METADATA_DISABLED"))
		}
		_, err := openMockStore(t).Stat(t.Context(), "film.mp4")
		require.NoError(t, err)
		require.Regexp(t, expected, authorization.Load())
		require.Equal(t, setting == "false", requestCount.Load() > 0)
	}
}
