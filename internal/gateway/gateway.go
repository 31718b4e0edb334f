// Package gateway runs the role that viewers talk to. It keeps only soft state,
// so any gateway answers any request correctly.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/gateway/prepare"
	"github.com/dimora/playhead/internal/gateway/sendbudget"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
	"github.com/dimora/playhead/internal/worker/workerclient"
	"github.com/dimora/playhead/web"
)

const (
	// MinCacheBytes is the lowest Config.CacheBytes.
	MinCacheBytes      = 1 << 20
	maxTitleIndexBytes = 1 << 30
	// minResponseBytes is the lowest limit on the distinct segments being sent. A larger cache raises it.
	minResponseBytes = 2 << 30
)

// Config configures a gateway.
type Config struct {
	Listen     string
	Schedulers []string
	Store      *storeclient.Client
	Catalog    source.Catalog
	// Monitor, if set, lets the caller add faults.
	Monitor *health.Monitor
	// Unsealer opens what workers send of encrypted titles. It is nil without segment keys.
	Unsealer workerclient.Unsealer
	// Profile is the encoding profile of the cluster's workers.
	Profile string
	// CacheBytes bounds the cache of verified segments.
	CacheBytes uint64
	// SharesCache joins the cache with those of the other gateways, which connect to PeerListen. That can be empty.
	SharesCache bool
	PeerListen  string
	// WorkerSubsetSize is workerclient.Pool.SubsetSize.
	WorkerSubsetSize uint16
	// Sealer protects what gateways send each other of encrypted titles. It is nil without segment keys.
	Sealer storeclient.Sealer
	// Tokens allows every request unless it has keys or a provider.
	Tokens token.Config
	// DeliveryKeys, if set, makes playlists name encrypted segments, which shared caches may hold.
	DeliveryKeys httpapi.DeliveryKeys
	// CORSOrigins lists the other origins whose pages may call the API.
	CORSOrigins []string
	// TrustedProxies lists the networks, in CIDR notation, whose X-Forwarded-For header names the client.
	TrustedProxies []string
	// RequiresIndex makes the first viewers of a title wait for a read of its whole source, so that no answer depends on unread
	// bytes. It is off because that takes seconds for each GB. Turn it on once the archive is indexed: see journal/jobs.md.
	RequiresIndex bool
	// AccessLogPath is empty by default, because a line costs CPU and disk for every segment: see journal/health.md.
	AccessLogPath string
}

// Run serves viewers until ctx is done and the requests in progress have drained.
func Run(ctx context.Context, n *node.Node, config Config) error {
	tokens, err := startVerifier(ctx, n, config)
	trustedProxies, proxyErr := parseTrustedProxies(config.TrustedProxies)
	if err := errors.Join(err, proxyErr, validateOrigins(config.CORSOrigins)); err != nil {
		return err
	}
	if config.CacheBytes < MinCacheBytes {
		return fmt.Errorf("--cache-bytes is %d, expected at least %d", config.CacheBytes, MinCacheBytes)
	}
	accessLog, flushAccessLog, err := openAccessLog(config.AccessLogPath, n.Logger)
	if err != nil {
		return err
	}
	defer flushAccessLog()
	var maxResponseBytes int64
	config.CacheBytes, maxResponseBytes = fitIntoMemory(memory.ReadLimit(), config.CacheBytes, n.Logger)
	sendBudget := sendbudget.New(min(maxResponseBytes, int64(memory.ReadCapacity()/4)))

	// The components outlive ctx, because draining requests still need their demand and events.
	componentContext, stopComponents := context.WithCancel(context.WithoutCancel(ctx))
	var components sync.WaitGroup
	defer components.Wait()
	defer stopComponents()
	titleIndex := titleindex.New(componentContext, config.Catalog, memory.ReadLimit().FitSize(maxTitleIndexBytes, 8))
	view, group, err := startView(componentContext, &components, n, config, titleIndex)
	if err != nil {
		return err
	}
	components.Go(func() { paceCollector(componentContext, view.CountCacheBytes, sendBudget) })
	workers := workerclient.NewPool(n.Transport, config.Unsealer, n.Logger)
	workers.SubsetSize = int(config.WorkerSubsetSize)
	components.Go(func() { workers.Run(componentContext) })
	var failures prepare.Failures
	router, table, err := startSessions(componentContext, &components, view, config.Store, schedulerclient.Config{
		GatewayName: n.Name, Addresses: config.Schedulers, Transport: n.Transport, Logger: n.Logger, OnWorkers: workers.SetWorkers,
		OnGateways: workers.SetGateways,
		OnFailure: func(key segment.Key, err error) {
			view.FailFetch(key, err)
			failures.ReportFailure(key, err)
		},
	})
	if err != nil {
		return err
	}
	components.Go(func() { sendBudget.MeasureEgress(componentContext, &table.Egress) })
	workers.OnDamage = router.ReportDamage
	monitor, forecast := cmp.Or(config.Monitor, &health.Monitor{}), &health.DiskForecast{}
	resolver := titles.NewResolver(sourcestate.Config{
		Catalog: config.Catalog, Profile: config.Profile, View: view, Store: config.Store, TitleIndex: titleIndex,
		IsSourceReadable: monitor.IsSourceReadable,
	})
	defer resolver.Close()
	monitor.DescribeTokenFault = tokens.DescribeFault
	contacts := startContacts(componentContext, &components, config.Store, router, workers, group)
	contacts.GetSourceLinkContext = startConnectivity(componentContext, &components, httpapi.ErrNoSource,
		newSourceLinkCheck(componentContext, monitor.IsSourceReadable, router.GetStatus))
	go monitor.WatchSource(componentContext, config.Catalog, resolver.LoadMountPoints)
	components.Go(func() { sampleDisks(componentContext, config.Store, forecast) })
	components.Go(func() { reportAudience(componentContext, router, table, monitor, group) })
	components.Go(func() { exchangeCapacity(componentContext, table, group, contacts) })
	defer startReports(router, monitor)()

	api := httpapi.Config{
		GatewayName: n.Name, Logger: n.Logger, Metrics: n.Metrics, Catalog: config.Catalog, Titles: resolver, View: view,
		Sessions: table, Schedulers: router, Workers: workers, Store: config.Store, Tokens: tokens,
		SendBudget: sendBudget, Contacts: contacts, RequiresIndex: config.RequiresIndex, DeliveryKeys: config.DeliveryKeys,
		TitleIndex: titleIndex, Monitor: monitor, Forecast: forecast, AccessLog: accessLog, TrustedProxies: trustedProxies,
	}
	addJobs(componentContext, &api, config.Store, config.Profile, &failures)
	components.Go(func() { api.Jobs.Run(componentContext) })
	waitForScheduler(ctx, router)
	return serveAPI(ctx, n, config, api, newReadinessCheck(ctx, contacts, router, config.Store, view.IsCutOff))
}

// waitForScheduler waits up to firstContactTimeout for the playing sessions and the capacity that other gateways know.
func waitForScheduler(ctx context.Context, router *schedulerclient.Router) {
	const firstContactTimeout, pollInterval = 500 * time.Millisecond, 5 * time.Millisecond
	for startedAt := time.Now(); !router.HasReachableScheduler() && time.Since(startedAt) < firstContactTimeout; {
		if wait.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

// serveAPI returns when ctx is done and the requests in progress have drained.
func serveAPI(ctx context.Context, n *node.Node, config Config, api httpapi.Config, checkReadiness func() error) error {
	mux := http.NewServeMux()
	mux.Handle("/", forbidCachingOfErrors(web.NewHandler()))
	n.RegisterHealthRoutes(mux)
	httpapi.RegisterRoutes(mux, api)
	listener, err := n.ListenHTTP(ctx, config.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	n.SetReadinessCheck(checkReadiness)
	n.Logger.Info("gateway listening", "address", listener.Addr().String(), "requires_tokens", api.Tokens != nil)
	listener = &filteringListener{TCPListener: listener.(*net.TCPListener), table: api.Sessions, tokens: api.Tokens}
	return serveUntilDrained(ctx, allowOrigins(mux, config.CORSOrigins), listener, n.Logger)
}

// startSessions runs the session table and its router until ctx is done. Both follow the gateway's queueing delay.
func startSessions(
	ctx context.Context, components *sync.WaitGroup, view *storeview.View, store *storeclient.Client, config schedulerclient.Config,
) (router *schedulerclient.Router, table *sessions.Table, _ error) {
	probe, err := newPollerProbe()
	if err != nil {
		return nil, nil, err
	}
	config.GetOwnDelay, config.GetAdmissionRate = probe.getDelay, func() float64 { return table.GetStartRate() }
	config.OnPlayingSessions = func(sessionIDs []uint64) { table.AddRemoteSessions(sessionIDs) }
	config.ReportRemuxes = func() (demand.Usage, demand.CapacityEstimate) { return table.Remuxes.GetUsage() }
	config.OnPeerRemuxes = func(usage demand.Usage, estimate demand.CapacityEstimate) { table.Remuxes.SetPeers(usage, estimate) }
	if router, err = schedulerclient.NewRouter(config); err != nil {
		return nil, nil, err
	}
	table = sessions.NewTable(router)
	table.AnnounceSession = router.AnnounceSession
	components.Go(func() { router.Run(ctx) })
	components.Go(func() { table.Run(ctx) })
	components.Go(func() {
		probe.sampleDelays(ctx, func(delay time.Duration) {
			table.AddDelaySample(delay, view.GetReadDelay())
			store.SetOwnDelay(delay)
		})
	})
	return router, table, nil
}

// fitIntoMemory gives the cache at most half of limit, and the segments being sent at most a quarter.
func fitIntoMemory(limit memory.Limit, requestedBytes uint64, logger *slog.Logger) (cacheBytes uint64, maxResponseBytes int64) {
	if cacheBytes = min(requestedBytes, uint64(limit/2)); cacheBytes < requestedBytes {
		logger.Warn("--cache-bytes is reduced to half of the memory limit", "cache_bytes", cacheBytes)
	}
	return cacheBytes, limit.FitSize(max(minResponseBytes, int64(cacheBytes)), 4)
}

// paceCollector counts the segments being sent like cached ones, so that garbage does not double what stalled clients hold.
func paceCollector(ctx context.Context, countCacheBytes func() int64, sendBudget *sendbudget.Budget) {
	memory.PaceCollector(ctx, func() int64 { return countCacheBytes() + sendBudget.CountBytes() })
}

func parseTrustedProxies(texts []string) (networks []netip.Prefix, _ error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			network = netip.PrefixFrom(address, address.BitLen())
		} else if err != nil {
			return nil, fmt.Errorf("--trusted-proxies has %q, expected an IP address or a network such as 10.0.0.0/8", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func startVerifier(ctx context.Context, n *node.Node, config Config) (*token.Verifier, error) {
	tokens, err := token.NewVerifier(ctx, config.Tokens, n.Logger)
	if err == nil && tokens == nil && !rpc.IsLoopback(config.Listen) && !n.IsInsecure {
		err = fmt.Errorf("--listen %s is not a loopback address: pass --token-keys or --token-jwks, or --insecure to let anyone watch",
			config.Listen)
	}
	return tokens, err
}

// workerStartTimeout is the time for which readiness waits for workers. Without them a gateway still serves ready segments.
const workerStartTimeout = 10 * time.Second

// newReadinessCheck waits for the schedulers and the store only at start-up. A
// later outage of one of them affects every gateway alike, and must not make a load
// balancer remove gateways that still serve ready segments. Isolation does, and so does a view that serves nothing.
func newReadinessCheck(
	ctx context.Context, contacts httpapi.Contacts, router *schedulerclient.Router, store *storeclient.Client,
	isCutOff func() bool,
) func() error {
	var wasReady atomic.Bool
	startedAt := time.Now()
	return func() error {
		switch {
		case ctx.Err() != nil:
			return errDraining
		case isCutOff():
			return storeview.ErrCutOff
		case wasReady.Load():
			return cmp.Or(context.Cause(contacts.GetClusterContext()), context.Cause(contacts.GetSchedulerLinkContext()))
		case !router.HasReachableScheduler():
			return errors.New("no scheduler is reachable")
		case !router.HasAcceptingScheduler() && time.Since(startedAt) < workerStartTimeout:
			return errors.New("no scheduler accepts demand")
		}
		if err := cmp.Or(store.CheckReadable(), context.Cause(contacts.GetClusterContext())); err != nil {
			return err
		}
		wasReady.Store(true)
		return nil
	}
}
