package chaos

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/wait"
)

// issuedVersion describes the first title document that had a version.
type issuedVersion struct {
	titleID, version string
	request          history.Interval
}

// versionTransport stores an issuedVersion in versions, keyed by version, for each title document.
type versionTransport struct {
	Transport http.RoundTripper
	versions  *sync.Map
}

func (t versionTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	start := time.Now()
	response, err := t.Transport.RoundTrip(request)
	if err != nil || path.Dir(request.URL.Path) != "/v1/titles" || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, err := bufferBody(response)
	if err != nil {
		return nil, err
	}
	if title := new(client.Title); json.Unmarshal(body, title) == nil {
		issued := issuedVersion{titleID: title.ID, version: title.Version, request: history.NewIntervalSince(start)}
		t.versions.LoadOrStore(title.Version, issued)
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
	if !i.acceptsLoss {
		return nil
	}
	restore := i.restore.Restore
	restore.IssueTimeByVersion = map[string]float64{}
	var later []issuedVersion
	for _, value := range i.issuedVersions.Range {
		issued := value.(issuedVersion)
		if restore.IssueTimeByVersion[issued.version] = issued.request.End; issued.request.End >= restore.AcceptanceTime {
			later = append(later, issued)
		}
	}
	var err error
	restore.ConcurrentVersions, err = listConcurrentVersions(later, i.acceptanceEnd, i.waitForCurrentVersion)
	return err
}

func (i *injection) waitForCurrentVersion(titleID string) (string, error) {
	for {
		title, err := i.gateways.ListClients()[0].GetTitle(i.ctx, titleID)
		if err == nil {
			return title.Version, nil
		} else if wait.Sleep(i.ctx, probeRetryDelay) != nil {
			return "", fmt.Errorf("get title %s: %w", titleID, err)
		}
	}
}

// listConcurrentVersions returns those of issued that belong to the series that a loss has ended. Such a version is no longer
// current, and its request started less than settleTime after both acceptanceEnd and the first response with a version that is.
func listConcurrentVersions(
	issued []issuedVersion, acceptanceEnd float64, getCurrentVersion func(titleID string) (string, error),
) ([]string, error) {
	slices.SortFunc(issued, func(left, right issuedVersion) int { return cmp.Compare(left.request.Start, right.request.Start) })
	var concurrent []string
	cutoff := acceptanceEnd + settleTime.Seconds()
	for _, candidate := range issued {
		if candidate.request.Start >= cutoff {
			break
		}
		if current, err := getCurrentVersion(candidate.titleID); err != nil {
			return nil, err
		} else if current == candidate.version {
			cutoff = min(cutoff, candidate.request.End+settleTime.Seconds())
		} else {
			concurrent = append(concurrent, candidate.version)
		}
	}
	return concurrent, nil
}
