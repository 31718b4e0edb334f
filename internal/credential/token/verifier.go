package token

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
)

const (
	grantCacheBytes = 32 << 20
	// grantCacheLifetime is what remains of maxKeyAge after the slowest refresh of the key set.
	grantCacheLifetime = maxKeyAge - keyRefreshInterval - keyFetchTimeout
)

// Config holds the settings that decide which tokens are valid, and which titles need none.
type Config struct {
	// KeysPath names a file for Load. RevocationsPath names a list of "sub" and "jti" values. Both can be empty.
	KeysPath, RevocationsPath string
	Provider                  ProviderConfig
	PublicDirectories         []string
}

// Verifier checks the signature of each token once, since a player sends it with every request. It is safe for concurrent use.
type Verifier struct {
	// Keys is nil without Config.KeysPath.
	Keys *Keys
	// Public holds the titles that need no token.
	Public Directories

	provider    *provider
	revocations revocationList
	grants      *otter.Cache[string, cachedGrant]
}

type cachedGrant struct {
	Grant
	validUntil time.Time
}

// NewVerifier returns nil if config requires no tokens. The verifier follows the provider and the revocations until ctx is done.
func NewVerifier(ctx context.Context, config Config, logger *slog.Logger) (_ *Verifier, err error) {
	if config.Provider.KeySetURL == "" && config.Provider.Issuer != "" {
		return nil, errors.New("--token-issuer requires --token-jwks")
	} else if config.KeysPath == "" && config.Provider.KeySetURL == "" {
		if config.RevocationsPath != "" || len(config.PublicDirectories) > 0 {
			return nil, errors.New("--revoked-tokens and --public-directories require --token-keys or --token-jwks")
		}
		return nil, nil
	}
	v := &Verifier{revocations: revocationList{path: config.RevocationsPath}, grants: otter.Must(&otter.Options[string, cachedGrant]{
		MaximumWeight: grantCacheBytes, Weigher: func(text string, _ cachedGrant) uint32 { return uint32(len(text)) },
	})}
	if v.Public, err = ParseDirectories(config.PublicDirectories); err != nil {
		return nil, fmt.Errorf("--public-directories: %w", err)
	}
	if config.KeysPath != "" {
		if v.Keys, err = Load(config.KeysPath); err != nil {
			return nil, fmt.Errorf("--token-keys: %w", err)
		}
	}
	if config.Provider.KeySetURL != "" {
		if v.provider, err = newProvider(ctx, config.Provider, logger); err != nil {
			return nil, fmt.Errorf("--token-jwks: %w", err)
		}
	}
	if config.RevocationsPath != "" {
		readAt := time.Now()
		entries, err := v.revocations.readEntries()
		if err != nil {
			return nil, fmt.Errorf("--revoked-tokens: %w", err)
		}
		v.revocations.storeSnapshot(entries, readAt)
		go v.revocations.followFile(ctx, logger)
	}
	return v, nil
}

// Verify is Keys.Verify for all configured keys. It waits for the identity provider or the revocations at most until deadline,
// and then returns ErrUndecided. With a zero deadline it never waits, and uses the revocations that it has.
func (v *Verifier) Verify(text string, deadline time.Time) (_ Grant, err error) {
	cached, isCached := v.grants.GetIfPresent(text)
	// validUntil is compared on the monotonic clock, and ExpiresAt on the wall clock, which can jump.
	if now := time.Now(); !isCached || !now.Before(cached.validUntil) || !now.Before(cached.ExpiresAt) {
		err = errOtherAlgorithm
		if v.Keys != nil {
			cached.Grant, err = v.Keys.Verify(text)
		}
		if v.provider != nil && errors.Is(err, errOtherAlgorithm) {
			cached.Grant, err = v.provider.verifyToken(text, deadline)
		}
		if err != nil {
			return Grant{}, err
		}
		cached.validUntil = now.Add(grantCacheLifetime)
		v.grants.Set(strings.Clone(text), cached)
	}
	if err := v.revocations.checkGrant(cached.Grant, deadline); err != nil {
		return Grant{}, err
	}
	return cached.Grant, nil
}

// awaitRefresh waits until refreshed is closed, or until timeoutAt, from which on the earlier state decides.
// It returns ErrUndecided if deadline comes before both.
func awaitRefresh(refreshed <-chan struct{}, timeoutAt, deadline time.Time) (err error) {
	if time.Now().After(timeoutAt) {
		return nil
	} else if deadline.Before(timeoutAt) {
		timeoutAt, err = deadline, ErrUndecided
	}
	select {
	case <-refreshed:
		return nil
	case <-time.After(time.Until(timeoutAt)):
		return err
	}
}

// DescribeFault returns "" unless a revocation or a change of the provider's keys may be missing. v can be nil.
func (v *Verifier) DescribeFault() (fault string) {
	if v == nil {
		return ""
	} else if fault = v.revocations.describeFault(); fault == "" && v.provider != nil {
		return v.provider.describeFault()
	}
	return fault
}
