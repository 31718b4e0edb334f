// Package token mints and verifies the JSON Web Tokens that grant access to one
// title or to the operator endpoints. docs/security.md specifies the claims.
package token

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dimora/playhead/internal/credential/keyfile"
)

const (
	// MaxBytes is the length of the longest token that Verify parses.
	MaxBytes = 8 << 10
	// KeyPrefix starts each generated secret, and is part of it.
	KeyPrefix = "PLAYHEAD-TOKEN-KEY-1-"

	audience       = "playhead"
	operatorScope  = "operator"
	minSecretBytes = 32
	// clockSkew is the tolerated difference between the clocks of issuer and verifier.
	clockSkew = 5 * time.Second
)

// Errors of Verify. Their text never quotes the token.
var (
	ErrMissing = errors.New("the request has no token")
	ErrExpired = errors.New("the token has expired")
	ErrInvalid = errors.New("the token is invalid")
)

// otherKeyPattern matches the keys of other files, one of which is public.
var otherKeyPattern = regexp.MustCompile(`^(age1|AGE-SECRET-KEY-|PLAYHEAD-SEGMENT-KEY-)`)

// Grant is the access that a token gives.
type Grant struct {
	// TitleID is the title that a playback token covers.
	TitleID string
	// IsOperator grants every title, the title list and the operator endpoints.
	IsOperator bool
	// Subject optionally identifies the viewer.
	Subject   string
	ExpiresAt time.Time
}

// AllowsTitle reports whether the grant covers the playlists, segments and demand of titleID.
func (g Grant) AllowsTitle(titleID string) bool {
	return g.IsOperator || (titleID != "" && g.TitleID == titleID)
}

type claims struct {
	jwt.RegisteredClaims
	Title string `json:"title,omitempty"`
	Scope string `json:"scope,omitempty"`
}

// Keys signs with its first secret and verifies with any. It is safe for concurrent use.
type Keys struct {
	secrets jwt.VerificationKeySet
	parser  *jwt.Parser
}

// GenerateKey returns a new secret as a line of a key file.
func GenerateKey() string { return KeyPrefix + rand.Text() + rand.Text() }

// Load reads a key file. The text of each line is one HMAC secret.
func Load(path string) (*Keys, error) {
	secrets, err := keyfile.Parse(path, func(line string) (jwt.VerificationKey, error) {
		if len(line) < minSecretBytes {
			return nil, fmt.Errorf("the token key has %d bytes, expected at least %d", len(line), minSecretBytes)
		}
		if otherKeyPattern.MatchString(line) {
			return nil, errors.New("expected a token key, but found a source or segment key")
		}
		return []byte(line), nil
	})
	if err != nil {
		return nil, err
	}
	parser := jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithAudience(audience),
		jwt.WithExpirationRequired(), jwt.WithLeeway(clockSkew), jwt.WithStrictDecoding())
	return &Keys{secrets: jwt.VerificationKeySet{Keys: secrets}, parser: parser}, nil
}

// Mint returns a URL-safe token for grant.
func (k *Keys) Mint(grant Grant) (string, error) {
	payload := claims{Title: grant.TitleID, RegisteredClaims: jwt.RegisteredClaims{
		Audience: []string{audience}, Subject: grant.Subject, ExpiresAt: jwt.NewNumericDate(grant.ExpiresAt),
	}}
	if grant.IsOperator {
		payload.Scope = operatorScope
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, payload).SignedString(k.secrets.Keys[0])
}

// Verify returns the grant of text, or an error that wraps ErrMissing, ErrExpired or ErrInvalid.
func (k *Keys) Verify(text string) (Grant, error) {
	if text == "" {
		return Grant{}, ErrMissing
	}
	if len(text) > MaxBytes {
		return Grant{}, fmt.Errorf("%w: it is longer than %d bytes", ErrInvalid, MaxBytes)
	}
	var payload claims
	if _, err := k.parser.ParseWithClaims(text, &payload, func(*jwt.Token) (any, error) { return k.secrets, nil }); err != nil {
		return Grant{}, convertParseError(err)
	}
	grant := Grant{
		TitleID: payload.Title, IsOperator: payload.Scope == operatorScope,
		Subject: payload.Subject, ExpiresAt: payload.ExpiresAt.Time,
	}
	switch {
	case time.Now().After(grant.ExpiresAt): // clockSkew applies only to "nbf".
		return Grant{}, ErrExpired
	case grant.TitleID == "" && !grant.IsOperator:
		return Grant{}, fmt.Errorf(`%w: it has neither a "title" claim nor "scope": %q`, ErrInvalid, operatorScope)
	}
	return grant, nil
}

// convertParseError replaces the library's text, which can quote parts of the token.
func convertParseError(err error) error {
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return ErrExpired
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		return fmt.Errorf("%w: it is not signed with HS256 and a configured token key", ErrInvalid)
	case errors.Is(err, jwt.ErrTokenInvalidClaims):
		return fmt.Errorf(`%w: expected "aud": %q, an "exp" claim and no future "nbf"`, ErrInvalid, audience)
	default:
		return fmt.Errorf("%w: it is not a well-formed JWT", ErrInvalid)
	}
}
