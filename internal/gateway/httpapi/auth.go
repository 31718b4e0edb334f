package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/problem"
)

const (
	grantCacheBytes         = 32 << 20
	maxUnverifiedTokenBytes = 1 << 10
)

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

func findToken(header http.Header, query url.Values) string {
	if scheme, credentials, _ := strings.Cut(header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return credentials
	}
	return query.Get("token")
}

// IsStatementAuthorized reports whether the token of request, a demand statement, covers its title. It reads the body.
func IsStatementAuthorized(keys *token.Keys, request *http.Request) bool {
	var document client.Demand
	grant, err := keys.Verify(findToken(request.Header, parseQuery(request.URL.RawQuery)))
	return err == nil && json.NewDecoder(request.Body).Decode(&document) == nil && grant.AllowsTitle(document.Title)
}

// canPassOn reports whether a playlist, which repeats it for every segment, may hold the token text.
func (a *authenticator) canPassOn(text string) bool {
	if a.keys == nil {
		return len(url.QueryEscape(text)) <= maxUnverifiedTokenBytes
	}
	_, err := a.verifyToken(text)
	return err == nil
}

func (a *authenticator) verifyToken(text string) (token.Grant, error) {
	if a.keys == nil {
		return token.Grant{IsOperator: true}, nil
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
