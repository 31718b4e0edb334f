package httpapi

import (
	"errors"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/problem"
)

const grantCacheBytes = 32 << 20

// authenticator verifies each token once: a player sends the same one with every request.
type authenticator struct {
	keys   *token.Keys
	grants *otter.Cache[string, token.Grant]
}

func newAuthenticator(keys *token.Keys) *authenticator {
	return &authenticator{keys: keys, grants: otter.Must(&otter.Options[string, token.Grant]{
		MaximumWeight: grantCacheBytes,
		Weigher:       func(text string, _ token.Grant) uint32 { return uint32(len(text)) },
	})}
}

func (a *authenticator) authenticateCall(c *call) (token.Grant, error) {
	if a.keys == nil {
		return token.Grant{IsOperator: true}, nil
	}
	text := c.query.Get("token")
	if scheme, credentials, _ := strings.Cut(c.request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		text = credentials
	}
	if grant, isCached := a.grants.GetIfPresent(text); isCached && time.Now().Before(grant.ExpiresAt) {
		return grant, nil
	}
	grant, err := a.keys.Verify(text)
	if errors.Is(err, token.ErrExpired) {
		return grant, problem.Errorf(codeTokenExpired, "%w", err)
	} else if err != nil {
		return grant, problem.Errorf(codeUnauthorized, "%w", err)
	}
	a.grants.Set(strings.Clone(text), grant)
	return grant, nil
}
