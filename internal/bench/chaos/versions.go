package chaos

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"sync"

	"github.com/dimora/playhead/client"
)

// versionTransport adds the version of each title document to the keys of versions.
type versionTransport struct {
	Transport http.RoundTripper
	versions  *sync.Map
}

func (t versionTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil || path.Dir(request.URL.Path) != "/v1/titles" || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, err := bufferBody(response)
	if err != nil {
		return nil, err
	}
	if title := new(client.Title); json.Unmarshal(body, title) == nil {
		t.versions.Store(title.Version, nil)
	}
	return response, nil
}

func (t versionTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.Transport}).CloseIdleConnections()
}

// bufferBody returns the body of response, which stays readable.
func bufferBody(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(response.Body)
	err = errors.Join(err, response.Body.Close())
	response.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

// recordEndedVersions must follow the acceptance of a loss at once, so that it lists no later version.
func (i *injection) recordEndedVersions() error {
	if i.acceptsLoss {
		for version := range i.issuedVersions.Range {
			i.restore.Restore.EndedVersions = append(i.restore.Restore.EndedVersions, version.(string))
		}
	}
	return nil
}
