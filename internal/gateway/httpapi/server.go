// Package httpapi implements the HTTP API that api/openapi.yaml describes.
package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/delivery"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/gateway/jobs"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/prepare"
	"github.com/dimora/playhead/internal/gateway/sendbudget"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// Schedulers reports the state of the schedulers, as schedulerclient.Router does.
type Schedulers interface {
	GetBackpressure(titleHash uint64) demand.Backpressure
	GetSessionWait(sessionID demand.ID) (wait time.Duration, isWaiting bool)
	GetStatus(ctx context.Context) (client.Status, error)
	ReportRepair(ctx context.Context, report schedulerpb.DamageReport)
	GetTimeline(ctx context.Context, title segment.TitleVersion) (map[segment.Track]client.TrackTimeline, error)
	Explain(ctx context.Context, key segment.Key) (client.SegmentExplanation, error)
}

// Store reports the state of the store, as storeclient.Client does.
type Store interface {
	GetBackpressure() demand.Backpressure
	GetStatus(ctx context.Context) (client.StoreStatus, error)
}

// Contacts returns contexts that end, with the error for requests as their cause, when the gateway loses another role.
type Contacts struct {
	// GetClusterContext ends with ErrIsolated when the gateway is cut off from the store.
	GetClusterContext func() context.Context
	// GetSchedulerContext ends with ErrNoScheduler when the gateway reaches no scheduler.
	GetSchedulerContext func() context.Context
	// GetSchedulerLinkContext does so only while another gateway reaches one.
	GetSchedulerLinkContext func() context.Context
	// GetWorkerLinkContext ends with ErrNoWorker when the gateway reaches none of the workers that the schedulers do.
	GetWorkerLinkContext func() context.Context
	// GetSourceLinkContext ends with ErrNoSource when the gateway cannot read the source, and another can.
	GetSourceLinkContext func() context.Context
}

// Config holds the components behind the API.
type Config struct {
	GatewayName string
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	Catalog     source.Catalog
	TitleIndex  *titleindex.Index
	Titles      *titles.Resolver
	View        *storeview.View
	Sessions    *sessions.Table
	Schedulers  Schedulers
	Store       Store
	Workers     delivery.Workers
	Jobs        *jobs.Manager
	Preparer    *prepare.Preparer
	// RequiresIndex makes the viewers of a title wait until an index pass has read it.
	RequiresIndex bool
	Contacts
	Monitor  *health.Monitor
	Forecast *health.DiskForecast
	// AccessLog is nil if requests are not logged.
	AccessLog *slog.Logger
	// TrustedProxies holds the addresses whose X-Forwarded-For header names the client.
	TrustedProxies []netip.Prefix
	// Tokens is nil if every request is allowed.
	Tokens *token.Verifier
	// DeliveryKeys is nil unless playlists name encrypted segments.
	DeliveryKeys DeliveryKeys
	// SendBudget bounds the total size of the distinct segments that are being sent.
	SendBudget *sendbudget.Budget
}

type server struct {
	Config
	ciphertexts *otter.Cache[ciphertextID, *storeview.Object]
	sessionless *otter.Cache[sessionlessID, *sessionlessViewer]
	counters    counters
	originals   *delivery.Originals
	startedAt   time.Time
}

// access is the token that a route requires.
type access uint8

const (
	// accessAnyToken leaves the check of the title to the handler.
	accessAnyToken access = iota
	accessTitle
	accessOperator
)

type route struct {
	method, path string
	access       access
	handle       func(*server, *call) error
	isCompressed bool
}

const trackPath = "/v1/titles/{id}/{version}/{track}/"

var routes = []route{
	{http.MethodGet, "/v1/titles", accessAnyToken, (*server).listTitles, false},
	{http.MethodGet, "/v1/titles/{id}", accessTitle, (*server).getTitle, false},
	{http.MethodGet, "/v1/titles/{id}/timeline", accessTitle, (*server).getTimeline, false},
	{http.MethodGet, "/v1/titles/{id}/" + playlist.FileName, accessTitle, (*server).getMultivariantPlaylist, false},
	{http.MethodGet, "/v1/titles/{id}/" + string(playlist.SelectAll), accessTitle, (*server).getMultivariantPlaylist, false},
	{http.MethodGet, "/v1/titles/{id}/" + string(playlist.SelectOriginal), accessTitle, (*server).getMultivariantPlaylist, false},
	{http.MethodGet, "/v1/titles/{id}/" + string(playlist.SelectEncoded), accessTitle, (*server).getMultivariantPlaylist, false},
	{http.MethodGet, trackPath + playlist.FileName, accessTitle, (*server).getMediaPlaylist, true},
	{http.MethodGet, trackPath + playlist.InitFileName, accessTitle, (*server).getInitSegment, false},
	{http.MethodGet, trackPath + playlist.KeyDirectory + "{key_id}", accessTitle, (*server).getDeliveryKey, false},
	{http.MethodGet, trackPath + "{file}", accessTitle, (*server).getSegment, false},
	{http.MethodPut, "/v1/sessions/{session_id}/demand", accessAnyToken, (*server).putDemand, false},
	{http.MethodDelete, "/v1/sessions/{session_id}", accessAnyToken, (*server).deleteSession, false},
	{http.MethodPost, "/v1/jobs", accessOperator, (*server).createJob, false},
	{http.MethodGet, "/v1/jobs", accessOperator, (*server).listJobs, false},
	{http.MethodGet, "/v1/jobs/{job_id}", accessOperator, (*server).getJob, false},
	{http.MethodDelete, "/v1/jobs/{job_id}", accessOperator, (*server).deleteJob, false},
	{http.MethodGet, "/v1/status", accessOperator, (*server).getStatus, true},
	{http.MethodGet, "/v1/explain", accessOperator, (*server).explainPosition, false},
}

// RegisterRoutes adds every path under /v1/ to mux, and the API's metrics to config.Metrics.
func RegisterRoutes(mux *http.ServeMux, config Config) {
	s := &server{
		Config: config, ciphertexts: newCiphertextCache(), sessionless: newSessionlessCache(), startedAt: time.Now(),
		originals: delivery.NewOriginals(delivery.Config{
			Titles: config.Titles, View: config.View, Workers: config.Workers, Monitor: config.Monitor,
			GetClusterContext: config.GetClusterContext, StateDemand: config.Sessions.StateDemand, Meter: &config.Sessions.Remuxes,
		}),
	}
	s.registerMetrics()
	routesByPath := map[string][]route{}
	for _, route := range routes {
		routesByPath[route.path] = append(routesByPath[route.path], route)
	}
	for path, candidates := range routesByPath {
		var handler http.HandlerFunc = func(writer http.ResponseWriter, request *http.Request) {
			s.serveRecorded(writer, request, func(c *call) error { return s.serveRoute(candidates, c) })
		}
		if candidates[0].isCompressed {
			handler = gzhttp.GzipHandler(handler)
		}
		mux.Handle(path, handler)
	}
	mux.HandleFunc("/v1/", func(writer http.ResponseWriter, request *http.Request) {
		s.serveRecorded(writer, request, func(*call) error {
			return problem.Errorf(codeNotFound, "the API has no path %.200q", request.URL.Path)
		})
	})
}

// selectRoute returns the one of candidates, the routes of the call's path, that has its method.
func selectRoute(candidates []route, c *call) (*route, error) {
	for offset := range candidates {
		if method := candidates[offset].method; method == c.request.Method ||
			method == http.MethodGet && c.request.Method == http.MethodHead {
			return &candidates[offset], nil
		}
	}
	var methods []string
	for _, route := range candidates {
		methods = append(methods, strings.Replace(route.method, http.MethodGet, "GET, HEAD", 1))
	}
	allowed := strings.Join(methods, ", ")
	c.writer.Header().Set("Allow", allowed)
	return nil, problem.Errorf(codeMethodNotAllowed, "method is %.20s, expected %s", c.request.Method, allowed)
}

func (s *server) serveRoute(candidates []route, c *call) error {
	request := c.request
	if err := s.authenticate(c); err != nil {
		return err
	}
	route, err := selectRoute(candidates, c)
	if err != nil {
		return err
	}
	if c.hasLastResort() && s.GetSchedulerContext().Err() != nil {
		return ErrNoScheduler // The proxy keeps all requests of a session on one gateway.
	}
	c.session.Client = hashClient(c.grant.Subject, findClientAddress(request, s.TrustedProxies))
	if route.access == accessOperator && !c.grant.IsOperator {
		return c.refuseAccess("%s requires an operator token", route.path)
	}
	if route.access == accessTitle {
		if err := c.selectTitle(request.PathValue("id")); err != nil {
			return err
		}
	}
	defer c.releaseResources()
	if text := request.PathValue("version"); text != "" {
		if err := s.selectVersion(c, text); err != nil {
			return err
		}
	}
	if c.isAuthorization() {
		return s.authorizeSegment(c)
	}
	return s.handleWithinBudget(c, route.handle)
}
