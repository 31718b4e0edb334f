package token

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dimora/playhead/internal/rpc"
)

const (
	keyRefreshInterval = time.Minute
	// An unknown key ID causes a fetch at most once in unknownKeyInterval, for which its request waits unknownKeyTimeout.
	// A failed fetch is repeated after unknownKeyInterval too.
	unknownKeyInterval, unknownKeyTimeout = 10 * time.Second, 2 * time.Second
	keyFetchTimeout                       = 10 * time.Second
	// maxKeyAge is the time within which the removal of a key applies. An older key set is a fault.
	maxKeyAge      = 2 * time.Minute
	maxKeySetBytes = 16 << 20
)

// providerAlgorithms has one algorithm for each type of public key, so the key determines it.
var providerAlgorithms = []string{"RS256", "ES256", "ES384", "ES512", "EdDSA"}

var errNoSigningKey = fmt.Errorf("the key set has no signing key for any of %s", providerAlgorithms)

// ProviderConfig names an identity provider.
type ProviderConfig struct {
	// KeySetURL is that of its JWKS. It is empty without a provider.
	KeySetURL        string
	Issuer, Audience string

	// transport is nil except in tests with a simulated clock.
	transport http.RoundTripper
}

// keySnapshot holds the keys of the latest well-formed key set.
type keySnapshot struct {
	keys []signingKey
	// fetchedAt is the start of the fetch of keys. attemptedAt is that of the latest fetch, which has ended with err.
	fetchedAt, attemptedAt time.Time
	err                    error
}

// provider verifies the tokens of an identity provider.
type provider struct {
	keySetURL string
	client    *http.Client
	parser    *jwt.Parser
	snapshot  atomic.Pointer[keySnapshot]
	// fetchRequests passes followKeySet a channel, which it closes after the fetch.
	fetchRequests chan chan struct{}

	mutex sync.Mutex
	// requestedFetch is the latest value of fetchRequests, sent at requestedAt.
	requestedFetch chan struct{}
	requestedAt    time.Time
}

// newProvider fetches the key set, and refreshes it until ctx is done.
func newProvider(ctx context.Context, config ProviderConfig, logger *slog.Logger) (*provider, error) {
	location, err := url.Parse(config.KeySetURL)
	if err != nil || location.Scheme != "https" &&
		(location.Scheme != "http" || !rpc.IsLoopback(net.JoinHostPort(location.Hostname(), "0"))) {
		return nil, errors.New("expected an https:// URL, or http:// with a loopback address")
	} else if config.Issuer == "" || config.Audience == "" {
		return nil, errors.New("--token-issuer and --token-audience must not be empty")
	}
	p := &provider{
		keySetURL: config.KeySetURL, fetchRequests: make(chan chan struct{}, 1),
		parser: newParser(providerAlgorithms, jwt.WithAudience(config.Audience), jwt.WithIssuer(config.Issuer)),
		client: &http.Client{
			Transport: config.transport, Timeout: keyFetchTimeout,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	p.snapshot.Store(&keySnapshot{})
	if err := p.refreshKeys(ctx); err != nil {
		return nil, err
	} else if len(p.snapshot.Load().keys) == 0 {
		return nil, errNoSigningKey
	}
	go p.followKeySet(ctx, logger)
	return p, nil
}

// followKeySet is the only writer of snapshot after newProvider, so an older key set never replaces a newer one.
func (p *provider) followKeySet(ctx context.Context, logger *slog.Logger) {
	for interval := keyRefreshInterval; ; {
		fetched := make(chan struct{})
		select {
		case <-ctx.Done():
			return
		case fetched = <-p.fetchRequests:
		case <-time.After(interval - time.Since(p.snapshot.Load().attemptedAt)):
		}
		interval = keyRefreshInterval
		if err := p.refreshKeys(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("--token-jwks is unreadable, so its earlier keys stay in use", "error", err)
			interval = unknownKeyInterval
		}
		close(fetched)
	}
}

func (p *provider) refreshKeys(ctx context.Context) error {
	snapshot := *p.snapshot.Load()
	snapshot.attemptedAt = time.Now()
	keys, err := p.fetchKeys(ctx)
	if snapshot.err = err; err == nil {
		snapshot.keys, snapshot.fetchedAt = keys, snapshot.attemptedAt
	}
	p.snapshot.Store(&snapshot)
	return err
}

func (p *provider) fetchKeys(ctx context.Context) ([]signingKey, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.keySetURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the response has status %d, expected 200", response.StatusCode)
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeySetBytes))
	if err != nil {
		return nil, fmt.Errorf("read a key set of at most %d bytes: %w", maxKeySetBytes, err)
	}
	return parseKeySet(body)
}

// requestFetch returns a channel that is closed after the latest fetch that a request was allowed to cause.
func (p *provider) requestFetch() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.requestedAt) >= unknownKeyInterval && len(p.fetchRequests) == 0 {
		p.requestedFetch, p.requestedAt = make(chan struct{}), time.Now()
		p.fetchRequests <- p.requestedFetch
	}
	return p.requestedFetch
}

// verifyToken waits for the provider at most until deadline. With a zero deadline it refuses a token that needs a fetch.
func (p *provider) verifyToken(text string, deadline time.Time) (Grant, error) {
	return parseGrant(p.parser, text, func(parsed *jwt.Token) (any, error) {
		snapshot := p.snapshot.Load()
		// A refresh is overdue only after a pause of the process, when requests can run before followKeySet.
		isOverdue := time.Since(snapshot.attemptedAt) > keyRefreshInterval+keyFetchTimeout
		if selected := selectKeys(snapshot.keys, parsed); len(selected.Keys) > 0 && !isOverdue {
			return selected, nil
		} else if deadline.IsZero() {
			return jwt.VerificationKeySet{}, nil
		}
		err := awaitRefresh(p.requestFetch(), time.Now().Add(unknownKeyTimeout), deadline)
		return selectKeys(p.snapshot.Load().keys, parsed), err
	})
}

// describeFault returns "" unless a removed key may still be in use, or no token of the provider is valid.
func (p *provider) describeFault() string {
	switch snapshot := p.snapshot.Load(); {
	case snapshot.err != nil && time.Since(snapshot.fetchedAt) > maxKeyAge:
		return fmt.Sprintf("--token-jwks has been unreadable for over %s, so removed keys may still be in use: %.300v",
			maxKeyAge, snapshot.err)
	case len(snapshot.keys) == 0:
		return fmt.Sprintf("--token-jwks: %v", errNoSigningKey)
	default:
		return ""
	}
}
