package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/s3test"
	"github.com/dimora/playhead/internal/source/sequential"
)

// TestMain sends every request for a host other than loopback to a proxy that refuses it and fails the run.
func TestMain(m *testing.M) {
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		log.Fatalf("a test addressed the external host %s", request.Host)
	}))
	defer proxy.Close()
	for name, value := range map[string]string{"HTTP_PROXY": proxy.URL, "HTTPS_PROXY": proxy.URL, "NO_PROXY": ""} {
		if err := errors.Join(os.Setenv(name, value), os.Setenv(strings.ToLower(name), value)); err != nil {
			panic(err)
		}
	}
	m.Run()
}

// startMock points S3 and STS at handle.
func startMock(t *testing.T, handle http.HandlerFunc) {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
}

func serveObject(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("ETag", `"1"`)
	http.ServeContent(writer, request, "", time.Unix(1e9, 0), strings.NewReader("video"))
}

func writeS3Error(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>refused</Message></Error>", code)
}

func openMockStore(t *testing.T) Store {
	store, err := Open(Config{Location: s3test.Location})
	require.NoError(t, err)
	return store
}

func TestBucketInAnotherRegionNeedsNoLocationPermission(t *testing.T) {
	for _, status := range []int{http.StatusMovedPermanently, http.StatusBadRequest} {
		for _, configuredRegion := range []string{"", "us-west-2"} {
			startMock(t, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				switch {
				case request.URL.Query().Has("location"):
					writeS3Error(writer, http.StatusForbidden, "AccessDenied")
				case !strings.Contains(request.Header.Get("Authorization"), "/eu-south-1/s3/"):
					writer.Header().Set("X-Amz-Bucket-Region", "eu-south-1")
					writer.WriteHeader(status)
				case request.URL.Query().Has("list-type"):
					fmt.Fprint(writer, "<ListBucketResult/>")
				default:
					serveObject(writer, request)
				}
			})
			t.Setenv("AWS_REGION", configuredRegion)
			_, err := openMockStore(t).Stat(t.Context(), "film.mp4")
			require.NoError(t, err)
			data, err := ReadBytes(t.Context(), openMockStore(t), Object{Name: "film.mp4"}, 1, 3)
			require.NoError(t, err)
			require.Equal(t, "ide", string(data))
			_, err = openMockStore(t).FindSuffixes(t.Context(), "film", nil)
			require.NoError(t, err)
			require.NoError(t, openMockStore(t).Put(t.Context(), "film.mp4", strings.NewReader("video"), 5))
		}
	}
}

func TestRegionThatOnlyAnErrorBodyNames(t *testing.T) {
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.Header.Get("Authorization"), "/eu-south-1/s3/") {
			serveObject(writer, request)
			return
		}
		writer.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(writer, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-south-1</Region></Error>")
	})
	_, err := openMockStore(t).Stat(t.Context(), "film.mp4")
	require.NoError(t, err)
}

func TestArchivedObjectIsAPermanentFailure(t *testing.T) {
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			serveObject(writer, request)
		} else {
			writeS3Error(writer, http.StatusForbidden, "InvalidObjectState")
		}
	})
	store := openMockStore(t)
	object, err := store.Stat(t.Context(), "film.mp4")
	require.NoError(t, err)
	_, err = ReadBytes(t.Context(), store, object, 0, 1)
	require.Equal(t, problem.SourceArchived, problem.GetCode(err))
	require.True(t, problem.GetCode(err).IsPermanent())
}

func TestFindSuffixesReadsEveryPage(t *testing.T) {
	pages := []string{"<Contents><Key>titles/film.de.srt</Key></Contents>", "", "<Contents><Key>titles/film.it.srt</Key></Contents>"}
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		index, _ := strconv.Atoi(request.URL.Query().Get("continuation-token"))
		fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated>"+
			"<NextContinuationToken>%d</NextContinuationToken>%s</ListBucketResult>", index < len(pages)-1, index+1, pages[index])
	})
	suffixes, err := openMockStore(t).FindSuffixes(t.Context(), "film", nil)
	require.NoError(t, err)
	require.Equal(t, []string{".de.srt", ".it.srt"}, suffixes)
}

func TestObjectIsReadableWhateverItsMetadata(t *testing.T) {
	for _, name := range []string{"Expires", "Last-Modified", "X-Amz-Restore", "X-Amz-Tagging-Count", "X-Minio-Source-Mtime"} {
		startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", `"1"`)
			writer.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
			writer.Header().Set(name, "2030-01-01 00:00")
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("video"))
		})
		store := openMockStore(t)
		object, err := store.Stat(t.Context(), "film")
		require.NoError(t, err, name)
		_, head, err := store.ReadHead(t.Context(), "film", 2)
		require.NoError(t, err, name)
		rest, err := ReadBytes(t.Context(), store, object, 2, 3)
		require.NoError(t, err, name)
		require.Equal(t, "video", string(head)+string(rest))
	}
}

func TestNameThatS3CannotHoldIsMissing(t *testing.T) {
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.String(), "invalid") {
			writeS3Error(writer, http.StatusBadRequest, "XMinioInvalidObjectName")
		} else {
			writeS3Error(writer, http.StatusBadRequest, "InvalidRequest")
		}
	})
	store := openMockStore(t)
	for _, name := range []string{"caf\xe9", strings.Repeat("a", 1024), "invalid"} {
		_, err := store.Stat(t.Context(), name)
		require.Equal(t, problem.TitleNotFound, problem.GetCode(err), "%.20q: %v", name, err)
		_, _, err = store.ReadHead(t.Context(), name, 1)
		require.Equal(t, problem.TitleNotFound, problem.GetCode(err), "%.20q: %v", name, err)
		_, err = store.FindSuffixes(t.Context(), name, nil)
		require.NoError(t, err)
		for entry, err := range store.ListDirectory(t.Context(), name, Entry{}) {
			t.Fatalf("the listing of %.20q has %v, %v, expected nothing", name, entry, err)
		}
	}
	_, err := store.Stat(t.Context(), "film")
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
}

func TestThrottlingWithStatus400IsRetried(t *testing.T) {
	var requestCount, refusedCount atomic.Int64
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= refusedCount.Load() {
			writeS3Error(writer, http.StatusBadRequest, "ThrottlingException")
		} else {
			serveObject(writer, request)
		}
	})
	store := openMockStore(t)
	refusedCount.Store(2)
	_, _, err := store.ReadHead(t.Context(), "film", 1)
	require.NoError(t, err)
	refusedCount.Store(1000)
	_, err = store.Stat(t.Context(), "film")
	require.ErrorIs(t, err, source.ErrThrottled)
}

func TestUploadsBetweenPagesRepeatAndOmitNoName(t *testing.T) {
	for _, test := range []struct{ pages, cursorName, expected string }{
		{"0 1 a|b c|d e", "c", "d e"},
		{"0 1|2 3|a b/|c", "b/", "c"},
		{"a b/|b.mp4 c", "b/", "b.mp4 c"}, // This server orders a directory by its name without the slash.
		{"0 a|b/ b.mp4|c", "b/", "b.mp4 c"},
	} {
		pages := strings.Split(test.pages, "|")
		startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			index, _ := strconv.Atoi(request.URL.Query().Get("continuation-token"))
			fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>",
				index < len(pages)-1, index+1)
			for name := range strings.FieldsSeq(pages[index]) {
				fmt.Fprintf(writer, "<Contents><Key>titles/%s</Key></Contents>", name)
			}
			fmt.Fprint(writer, "</ListBucketResult>")
		})
		var names []string
		for entry, err := range openMockStore(t).ListDirectory(t.Context(), "", Entry{Name: test.cursorName}) {
			require.NoError(t, err)
			names = append(names, entry.Name)
		}
		require.Equal(t, test.expected, strings.Join(names, " "), test.pages)
	}
}

const testProfiles = `
[profile static]
region = eu-south-1
aws_access_key_id = STATIC
aws_secret_access_key = secret
[profile process]
credential_process = echo '{"Version": 1, "AccessKeyId": "PROCESS", "SecretAccessKey": "secret"}'
[profile role]
role_arn = arn:aws:iam::123456789012:role/reader
source_profile = static
[profile broken-process]
credential_process = echo leaked-secret
[profile partial]
aws_access_key_id = PARTIAL
`

// startCredentialMock serves S3 and STS under testProfiles. The result holds the latest Authorization header of an S3 request.
func startCredentialMock(t *testing.T) *atomic.Value {
	var authorization atomic.Value
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPost:
			fmt.Fprint(writer, "<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE</AccessKeyId>"+
				"<SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>"+
				"<Expiration>2999-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>")
		case request.URL.Query().Has("location"):
			fmt.Fprint(writer, "<LocationConstraint/>")
		default:
			authorization.Store(request.Header.Get("Authorization"))
			serveObject(writer, request)
		}
	})
	path := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(path, []byte(testProfiles), 0o600))
	t.Setenv("AWS_CONFIG_FILE", path)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "")
	}
	return &authorization
}

func TestProfilesSelectCredentialsAndRegion(t *testing.T) {
	for profile, expected := range map[string]string{
		"": "^$", "static": `=STATIC/\d+/eu-south-1/`, "process": "=PROCESS/", "role": "=ROLE/",
	} {
		authorization := startCredentialMock(t)
		t.Setenv("AWS_PROFILE", profile)
		_, err := openMockStore(t).Stat(t.Context(), "film.mp4")
		require.NoError(t, err, profile)
		require.Regexp(t, expected, authorization.Load())
	}
}

func TestProfileSelectsTheEndpoint(t *testing.T) {
	startCredentialMock(t)
	require.NoError(t, os.WriteFile(os.Getenv("AWS_CONFIG_FILE"), []byte("[default]\nendpoint_url = http://127.0.0.1:9"), 0o600))
	require.NoError(t, os.Unsetenv("AWS_ENDPOINT_URL"))
	environment, err := loadS3Environment(t.Context())
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:9", environment.endpoint.host)
	require.False(t, environment.endpoint.isSecure)
}

func TestBrokenCredentialsNeverBecomeAnonymous(t *testing.T) {
	for _, test := range []struct{ variable, value, expected string }{
		{"AWS_PROFILE", "misspelt", "misspelt"},
		{"AWS_PROFILE", "partial", "credentials"},
		{"AWS_PROFILE", "broken-process", "cannot get the S3 credentials"},
		{"AWS_ACCESS_KEY_ID", "KEY", "AWS_ACCESS_KEY_ID is set"},
		{"AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "absent"), "no such file"},
	} {
		authorization := startCredentialMock(t)
		t.Setenv(test.variable, test.value)
		store, err := Open(Config{Location: s3test.Location})
		if err == nil {
			_, err = store.Stat(t.Context(), "film.mp4")
		}
		require.ErrorContains(t, err, test.expected, test.value)
		require.NotContains(t, err.Error(), "leaked-secret")
		require.Nil(t, authorization.Load(), test.value)
	}
}

func TestRotatedProfileFilesAreReadAgain(t *testing.T) {
	for variable := range listProfileFiles() {
		authorization, path := startCredentialMock(t), filepath.Join(t.TempDir(), "profiles")
		t.Setenv(variable, path)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		store := openMockStore(t)
		const profile = "[default]\naws_secret_access_key = secret\naws_access_key_id = "
		for _, step := range []struct{ text, expected string }{
			{"", "^$"},
			{profile + "KEY1", "=KEY1/"},
			{profile + "KEY2", "=KEY2/"},
			{"", "=KEY2/"},
			{"[default]\naws_access_key_id = PARTIAL", "=KEY2/"},
			{profile + "KEY3", "=KEY3/"},
		} {
			require.NoError(t, os.WriteFile(path, []byte(step.text), 0o600))
			_, err := store.Stat(t.Context(), "film.mp4")
			require.NoError(t, err)
			require.Regexp(t, step.expected, authorization.Load(), variable)
		}
	}
}

func TestPieceOfASequentialPassTakesOneRequest(t *testing.T) {
	var requestCount atomic.Int32
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		http.ServeContent(writer, request, "film.mp4", time.Unix(1e9, 0), bytes.NewReader(make([]byte, sequential.PieceBytes)))
	})
	ctx, pass := sequential.Start(t.Context())
	defer pass.Close()
	_, err := ReadBytes(ctx, openMockStore(t), Object{Name: "film.mp4"}, 0, sequential.PieceBytes)
	require.NoError(t, err)
	require.Less(t, int(requestCount.Load()), maxParallelRanges, "one, and its hedge if it is slow")
}

func TestLargeReadIsParallelAndHedgesAStalledBody(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456"), maxParallelRanges*minRangeBytes/6)
	var requestCount atomic.Int32
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "video/mp4")
		content := io.ReadSeeker(bytes.NewReader(expected))
		if requestCount.Add(1) == 1 {
			content = stalledContent{content, writer, request}
		}
		http.ServeContent(writer, request, "film.mp4", time.Unix(1e9, 0), content)
	})
	ctx, cancel := context.WithTimeout(t.Context(), firstAttemptTimeout*3/2) // No retry starts within it.
	defer cancel()
	actual, err := ReadBytes(ctx, openMockStore(t), Object{Name: "film.mp4"}, 1, int64(len(expected)-1))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected[1:], actual))
	require.Greater(t, int(requestCount.Load()), maxParallelRanges)
}

// stalledContent sends the header of a response, and no body.
type stalledContent struct {
	io.ReadSeeker
	writer  http.ResponseWriter
	request *http.Request
}

func (c stalledContent) Read([]byte) (int, error) {
	_ = http.NewResponseController(c.writer).Flush()
	<-c.request.Context().Done()
	return 0, c.request.Context().Err()
}

func TestMissingBucketIsNotAMissingObject(t *testing.T) {
	expectedByCode := map[string]problem.Code{"NoSuchKey": problem.TitleNotFound, "NoSuchBucket": problem.SourceUnavailable}
	for code, expected := range expectedByCode {
		startMock(t, func(writer http.ResponseWriter, _ *http.Request) { writeS3Error(writer, http.StatusNotFound, code) })
		_, err := openMockStore(t).Stat(t.Context(), "film.mp4")
		require.Equal(t, expected, problem.GetCode(err), err)
	}
}

func TestStatus404OfAProxyIsNotAMissingObject(t *testing.T) {
	startMock(t, http.NotFound)
	_, err := openMockStore(t).Stat(t.Context(), "film.mp4")
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err), err)
	_, err = ReadBytes(t.Context(), openMockStore(t), Object{Name: "film.mp4", Revision: "1"}, 1, 3)
	require.Equal(t, problem.SourceUnavailable, problem.GetCode(err), err)
}

func TestChangedProfileSendsEachKeyToItsOwnEndpoint(t *testing.T) {
	startMock(t, serveObject)
	configPath := filepath.Join(t.TempDir(), "config")
	t.Setenv("AWS_CONFIG_FILE", configPath)
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	var store Store
	for _, key := range []string{"old", "new"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !strings.Contains(request.Header.Get("Authorization"), "Credential="+key+"/") {
				t.Errorf("the %s server received another server's key", key)
			}
			serveObject(writer, request)
		}))
		defer server.Close()
		profile := fmt.Sprintf("[default]\nendpoint_url=%s\naws_access_key_id=%s\naws_secret_access_key=secret\n", server.URL, key)
		if require.NoError(t, os.WriteFile(configPath, []byte(profile), 0o600)); store == nil {
			store = openMockStore(t)
		}
		_, err := store.Stat(t.Context(), "film.mp4")
		require.NoError(t, err)
	}
}
