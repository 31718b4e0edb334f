package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const maxUnverifiedTokenBytes = 1 << 10

func findToken(header http.Header, query url.Values) string {
	if scheme, credentials, _ := strings.Cut(header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return credentials
	}
	return query.Get("token")
}

// IsStatementAuthorized reports whether request, a demand statement, may name its title. It reads the body, and never waits.
func IsStatementAuthorized(tokens *token.Verifier, request *http.Request) bool {
	var document client.Demand
	// An invalid token grants nothing.
	grant, _ := tokens.Verify(findToken(request.Header, parseQuery(request.URL.RawQuery)), time.Time{})
	return json.NewDecoder(request.Body).Decode(&document) == nil &&
		(grant.AllowsTitle(document.Title) || tokens.Public.ContainsTitle(document.Title))
}

// canPassOn reports whether a playlist, which repeats it for every segment, may hold the token text.
func (s *server) canPassOn(c *call, text string) bool {
	if s.Tokens == nil {
		return len(url.QueryEscape(text)) <= maxUnverifiedTokenBytes
	}
	_, err := s.Tokens.Verify(text, c.startedAt.Add(c.getTimeout()))
	return err == nil
}

// authenticate sets the grant of the call. With public directories, a call without a valid token goes on without a grant.
func (s *server) authenticate(c *call) (err error) {
	if s.Tokens == nil {
		c.grant.IsOperator = true
		return nil
	}
	c.public = s.Tokens.Public
	switch c.grant, err = s.Tokens.Verify(findToken(c.request.Header, c.query), c.startedAt.Add(c.getTimeout())); {
	case errors.Is(err, token.ErrUndecided):
		return problem.Errorf(problem.Busy, "%w", err)
	case errors.Is(err, token.ErrExpired):
		c.tokenErr = problem.Errorf(codeTokenExpired, "%w", err)
	case err != nil:
		c.tokenErr = problem.Errorf(codeUnauthorized, "%w", err)
	}
	if c.public.IsEmpty() {
		return c.tokenErr
	}
	return nil
}

// selectCacheControl lets shared caches keep a segment of the call's title only if anyone may have its bytes.
func (s *server) selectCacheControl(c *call, isSealed bool) []string {
	if c.deliveryKey == nil && (isSealed || s.Tokens != nil && !c.public.ContainsTitle(c.titleID)) {
		return cachePrivately
	}
	return cachePublicly
}

// refuseAccess returns the error for something that is not public, and that the grant does not cover.
func (c *call) refuseAccess(format string, arguments ...any) error {
	return cmp.Or[error](c.tokenErr, problem.Errorf(codeForbidden, format, arguments...))
}

// checkListing refuses a request for the title list unless all its possible results are covered by the grant, or public.
func (c *call) checkListing(name string, query titleindex.Query) error {
	isCovered := func(directories token.Directories) bool {
		if name != "" {
			return directories.ContainsTitle(segment.EncodeTitleID(name))
		}
		return query.ListingID == "" && c.query.Has("directory") && directories.ContainsDirectory(query.Directory)
	}
	if c.grant.IsOperator || isCovered(c.grant.Directories) || isCovered(c.public) {
		return nil
	}
	return c.refuseAccess("/v1/titles requires an operator token, or a name or directory that the token's directories cover")
}
