package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/gateway/sendbudget"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	filmName = "films/a b.mp4"
	filmID   = "films~2Fa~20b.mp4"
	filmURL  = "/v1/titles/" + filmID
	profile  = "test"
)

var (
	film         = segment.NewTitleRef(filmID, "first", profile, 0)
	audioTrack   = segment.NewTrack(segment.KindAudio, 1)
	filmManifest = &segment.Manifest{Duration: 999 * time.Second, Tracks: []segment.TrackInfo{
		{Track: segment.Track360p, InitSegment: []byte("init")},
		{Track: segment.Track720p},
		{Track: segment.NewTrack(segment.KindAudio, 0)},
		{Track: audioTrack, IsDefault: true},
		{Track: segment.NewTrack(segment.KindSubtitles, 0)},
	}}
)

// harness is the API with its real components, between a fake store, schedulers and catalog.
type harness struct {
	testing.TB
	Config
	mux        *http.ServeMux
	store      *fakeStore
	schedulers *fakeSchedulers
	catalog    *fakeCatalog
	workers    fakeWorkers
}

// runTest runs test in virtual time, on a gateway whose one title has been probed.
func runTest(t *testing.T, test func(h *harness), options ...func(*Config)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(newHarness(t, options...)) })
}

func newHarness(t testing.TB, options ...func(*Config)) *harness {
	h := &harness{
		TB: t, mux: http.NewServeMux(),
		schedulers: &fakeSchedulers{demands: map[demand.ID]demand.Demand{}},
		catalog:    &fakeCatalog{revisions: map[string]string{filmName: film.Revision}},
		store: &fakeStore{
			objects: map[segment.Key]storeclient.Object{},
			retired: map[segment.TitleVersion]bool{}, subscribed: map[segment.TitleVersion]bool{},
		},
	}
	view := storeview.New(storeview.Config{
		Store: h.store, CacheBytes: 1 << 30,
		NewWatcher: func(onEvent func(model.Event)) storeview.Watcher {
			h.store.onEvent = onEvent
			return h.store
		},
	})
	h.Config = Config{
		GatewayName: "gateway-0", Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Catalog: h.catalog, View: view,
		Sessions: sessions.NewTable(h.schedulers), Schedulers: h.schedulers, Store: h.store, SendBudget: sendbudget.New(1 << 30),
		Contacts: Contacts{context.Background, context.Background, context.Background, context.Background, context.Background},
		Monitor:  &health.Monitor{}, Forecast: &health.DiskForecast{}, Workers: &h.workers,
	}
	for _, option := range options {
		option(&h.Config)
	}
	h.Titles = titles.NewResolver(sourcestate.Config{Catalog: h.Catalog, Profile: profile, View: view, Store: h.store})
	h.addJobs()
	RegisterRoutes(h.mux, h.Config)
	var group sync.WaitGroup
	group.Go(func() { view.Run(t.Context()) })
	group.Go(func() { h.Sessions.Run(t.Context()) })
	t.Cleanup(group.Wait)
	t.Cleanup(h.Titles.Close)
	h.publishManifest(film, filmManifest, false)
	return h
}

func (h *harness) publishManifest(title segment.TitleRef, manifest *segment.Manifest, isSealed bool) {
	encoded, err := segment.EncodeManifest(manifest)
	require.NoError(h, err)
	h.store.publishObject(title.Key(segment.TrackManifest, 0), encoded, isSealed)
}

// publishSegment publishes a 360p segment of film whose body is formatSegmentBody(index).
func (h *harness) publishSegment(index uint32) {
	h.store.publishObject(film.Key(segment.Track360p, index), []byte(formatSegmentBody(index)), false)
}

func formatSegmentBody(index uint32) string { return fmt.Sprintf("segment %d", index) }

func formatTrackURL(title segment.TitleRef, file string) string {
	return fmt.Sprintf("/v1/titles/%s/%s/360p/%s", title.ID, title.Version, file)
}

// startRequest sends a request with headers given as name and value pairs. The
// result waits for the response, and checks it against the OpenAPI document.
func (h *harness) startRequest(
	ctx context.Context, method, url, body string, headers ...string,
) func() *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	for offset := 0; offset < len(headers); offset += 2 {
		request.Header.Add(headers[offset], headers[offset+1])
	}
	response, panicValues := httptest.NewRecorder(), make(chan any, 1)
	go func() {
		defer func() { panicValues <- recover() }()
		h.mux.ServeHTTP(response, request)
	}()
	return func() *httptest.ResponseRecorder {
		h.Helper()
		if value := <-panicValues; value != nil {
			require.Equal(h, http.ErrAbortHandler, value)
			return nil
		}
		require.NoError(h, validateExchange(request, body, response), "%s %s", method, url)
		return response
	}
}

// startHeldGet returns once the request is blocked.
func (h *harness) startHeldGet(url string, headers ...string) func() *httptest.ResponseRecorder {
	defer synctest.Wait()
	return h.startRequest(h.Context(), http.MethodGet, url, "", headers...)
}

func (h *harness) sendRequest(method, url, body string, headers ...string) *httptest.ResponseRecorder {
	h.Helper()
	return h.startRequest(h.Context(), method, url, body, headers...)()
}

func (h *harness) sendGet(url string, headers ...string) *httptest.ResponseRecorder {
	h.Helper()
	return h.sendRequest(http.MethodGet, url, "", headers...)
}

// putDemand states 360p demand for film in session "s", with members added to the document.
func (h *harness) putDemand(members string) *httptest.ResponseRecorder {
	h.Helper()
	return h.sendRequest(http.MethodPut, "/v1/sessions/s/demand", formatDemand(members))
}

func formatDemand(members string) string {
	return `{"title": "` + filmID + `", "rendition": "360p", ` + members + "}"
}

func decodeResponse[Document any](h *harness, response *httptest.ResponseRecorder) (document Document) {
	h.Helper()
	require.Equal(h, http.StatusOK, response.Code, response.Body.String())
	require.NoError(h, json.Unmarshal(response.Body.Bytes(), &document))
	return document
}

// requireProblem returns the detail of the expected problem.
func (h *harness) requireProblem(response *httptest.ResponseRecorder, status int, code problem.Code) string {
	h.Helper()
	var document client.Problem
	require.Equal(h, status, response.Code, response.Body.String())
	require.NoError(h, json.Unmarshal(response.Body.Bytes(), &document))
	require.EqualValues(h, code, document.Code, document.Detail)
	require.Equal(h, "no-store", response.Header().Get("Cache-Control"))
	return document.Detail
}

// requireOneDemand returns the only demand in force.
func (h *harness) requireOneDemand() demand.Demand {
	h.Helper()
	demands := h.schedulers.listDemands()
	require.Len(h, demands, 1)
	return demands[0]
}

func newWindow(tier demand.Tier, start, end uint32) demand.Window {
	return demand.Window{Tier: tier, Range: segment.Range{Start: start, End: end}}
}
