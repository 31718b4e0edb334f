package objectstore

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// The mock's HEAD still shows the replaced state, as it does if the object changes just before the commit.
func TestReplaceSendsItsConditionWithTheCommit(t *testing.T) {
	for _, size := range []int{5, uploadPartBytes + 5} {
		for revision, header := range map[string][2]string{"1": {"If-Match", `"1"`}, "": {"If-None-Match", "*"}} {
			startMock(t, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				switch query := request.URL.Query(); {
				case query.Has("uploads"):
					fmt.Fprint(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
				case request.Header.Get(header[0]) == header[1] && !query.Has("partNumber"):
					writeS3Error(writer, http.StatusPreconditionFailed, "PreconditionFailed")
				case request.Method != http.MethodPut && revision == "":
					writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
				default:
					serveObject(writer, request)
				}
			})
			err := openMockStore(t).Replace(t.Context(), Object{Name: "film", Revision: revision}, bytes.NewReader(make([]byte, size)))
			require.ErrorIs(t, err, ErrChanged, "size %d, revision %q", size, revision)
		}
	}
}

func TestReplaceComparesRevisionsOnAServerWithoutConditions(t *testing.T) {
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.Header.Get("If-Match") != "" {
			writeS3Error(writer, http.StatusNotImplemented, "NotImplemented")
		} else {
			serveObject(writer, request)
		}
	})
	store := openMockStore(t)
	require.NoError(t, store.Replace(t.Context(), Object{Name: "film", Revision: "1"}, http.NoBody))
	require.ErrorIs(t, store.Replace(t.Context(), Object{Name: "film", Revision: "2"}, http.NoBody), ErrChanged)
	require.ErrorIs(t, store.Replace(t.Context(), Object{Name: "film"}, http.NoBody), ErrChanged)
}

func TestEveryUploadedBodyHasItsChecksum(t *testing.T) {
	var checksums []string
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch query := request.URL.Query(); {
		case query.Has("uploads"):
			fmt.Fprint(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case request.Method == http.MethodPost:
			fmt.Fprint(writer, "<CompleteMultipartUploadResult><Bucket>b</Bucket></CompleteMultipartUploadResult>")
		case request.Method == http.MethodPut:
			checksums = append(checksums, request.Header.Get("Content-MD5"))
			fallthrough
		default:
			serveObject(writer, request)
		}
	})
	const checksumOfVideo = "QhtH/9lGygg7Zc1mjGsX5g=="
	store, replaced := openMockStore(t), Object{Name: "film", Revision: "1"}
	for _, size := range []int64{5, -1} {
		require.NoError(t, store.Put(t.Context(), "film", bytes.NewBufferString("video"), size))
	}
	require.NoError(t, store.Replace(t.Context(), replaced, bytes.NewBufferString("video")))
	require.NoError(t, store.Replace(t.Context(), replaced, bytes.NewReader(append(make([]byte, uploadPartBytes), "video"...))))
	require.Equal(t,
		[]string{checksumOfVideo, checksumOfVideo, checksumOfVideo, "WPBt1YjY/7O+tGraYwlDaw==", checksumOfVideo}, checksums)
}
