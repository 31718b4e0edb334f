package token

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/rpc"
)

const (
	keyRefreshInterval = time.Minute
	// An unknown key ID causes a fetch at most once in unknownKeyInterval, for which its request waits unknownKeyTimeout.
	unknownKeyInterval, unknownKeyTimeout = 10 * time.Second, 2 * time.Second
	keyFetchTimeout                       = 10 * time.Second
)

// providerAlgorithms has one algorithm for each type of public key, so the key determines it.
var providerAlgorithms = []string{"RS256", "ES256", "ES384", "ES512", "EdDSA"}

// ProviderConfig names an identity provider.
type ProviderConfig struct {
	// KeySetURL is that of its JWKS. It is empty without a provider.
	KeySetURL        string
	Issuer, Audience string
}

// provider verifies the tokens of an identity provider.
type provider struct {
	parser *jwt.Parser
	// knownKeys never waits. fetchedKeys fetches the key set for an unknown key ID.
	knownKeys, fetchedKeys keyfunc.Keyfunc
	fetches                singleflight.Group
}

// nonEmptyStorage keeps its keys if the provider answers with other JSON than a key set, as it can in an outage.
type nonEmptyStorage struct{ jwkset.Storage }

func (s nonEmptyStorage) KeyReplaceAll(ctx context.Context, keys []jwkset.JWK) error {
	if len(keys) == 0 {
		return errors.New(`the response has no "keys": expected the provider's jwks_uri`)
	}
	return s.Storage.KeyReplaceAll(ctx, keys)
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
	storage, err := jwkset.NewStorageFromHTTP(config.KeySetURL, jwkset.HTTPClientStorageOptions{
		Ctx: ctx, HTTPTimeout: keyFetchTimeout, RefreshInterval: keyRefreshInterval,
		Storage: nonEmptyStorage{jwkset.NewMemoryStorage()},
		Client:  &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		RefreshErrorHandler: func(_ context.Context, err error) {
			logger.Warn("--token-jwks is unreadable, so its earlier keys stay in use", "error", err)
		},
	})
	if err != nil {
		return nil, err
	}
	fetchingStorage, err := jwkset.NewHTTPClient(jwkset.HTTPClientOptions{
		HTTPURLs: map[string]jwkset.Storage{config.KeySetURL: storage}, RateLimitWaitMax: unknownKeyTimeout,
		RefreshUnknownKID: rate.NewLimiter(rate.Every(unknownKeyInterval), 1),
	})
	signingUses := []jwkset.USE{"", jwkset.UseSig}
	knownKeys, knownErr := keyfunc.New(keyfunc.Options{Ctx: ctx, Storage: storage, UseWhitelist: signingUses})
	fetchedKeys, fetchedErr := keyfunc.New(keyfunc.Options{Ctx: ctx, Storage: fetchingStorage, UseWhitelist: signingUses})
	parser := newParser(providerAlgorithms, jwt.WithAudience(config.Audience), jwt.WithIssuer(config.Issuer))
	return &provider{parser: parser, knownKeys: knownKeys, fetchedKeys: fetchedKeys}, errors.Join(err, knownErr, fetchedErr)
}

// verifyToken waits for the provider only if mayFetch.
func (p *provider) verifyToken(text string, mayFetch bool) (Grant, error) {
	return parseGrant(p.parser, text, func(parsed *jwt.Token) (any, error) {
		key, err := p.knownKeys.Keyfunc(parsed)
		if mayFetch && errors.Is(err, jwkset.ErrKeyNotFound) {
			// All the first tokens of a new key wait for the one fetch that the limiter allows.
			key, err, _ = p.fetches.Do(fmt.Sprint(parsed.Header["alg"], " ", parsed.Header["kid"]),
				func() (any, error) { return p.fetchedKeys.Keyfunc(parsed) })
		}
		return key, err
	})
}
