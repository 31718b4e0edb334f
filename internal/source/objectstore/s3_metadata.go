package objectstore

import (
	"net/http"
	"time"
)

// unusedHeaders are the metadata for which minio-go fails a successful response if it cannot parse them.
var unusedHeaders = []string{"Expires", "X-Amz-Restore", "X-Amz-Tagging", "X-Amz-Tagging-Count", "X-Minio-Source-Mtime"}

// unusedModificationTime replaces Last-Modified, which minio-go also requires.
var unusedModificationTime = []string{time.Unix(0, 0).UTC().Format(http.TimeFormat)}

// metadataFilter keeps an object readable whatever metadata it was uploaded with.
type metadataFilter struct{ http.RoundTripper }

func (f metadataFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := f.RoundTripper.RoundTrip(request)
	if err == nil && response.Header != nil {
		for _, name := range unusedHeaders {
			delete(response.Header, name)
		}
		response.Header["Last-Modified"] = unusedModificationTime
	}
	return response, err
}
