package chaos

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/history"
)

// versionTransport stores in versions the history time at which it first sees the version of each title document.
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
		t.versions.LoadOrStore(title.Version, history.NewIntervalSince(time.Now()).Start)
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

func (i *injection) recordIssueTimes() error {
	if i.acceptsLoss {
		i.restore.Restore.IssueTimeByVersion = map[string]float64{}
		for version, issueTime := range i.issuedVersions.Range {
			i.restore.Restore.IssueTimeByVersion[version.(string)] = issueTime.(float64)
		}
	}
	return nil
}
