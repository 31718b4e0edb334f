// Package token mints and verifies the JSON Web Tokens that grant access to a title, to
// directories or to the operator endpoints. docs/security.md specifies the claims.
package token

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/dimora/playhead/internal/credential/keyfile"
)

const (
	// MaxBytes is the length of the longest token that Verify parses.
	MaxBytes = 8 << 10
	// KeyPrefix starts each generated secret, and is part of it.
	KeyPrefix = "PLAYHEAD-TOKEN-KEY-1-"
	// Audience is the "aud" claim of the tokens of Keys.
	Audience = "playhead"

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
	// ErrUndecided means that the caller's deadline came before the key set or the revocations that the answer needs.
	ErrUndecided = errors.New("the token's key or revocation is still being looked up")

	errRevoked        = fmt.Errorf("%w: it has been revoked", ErrInvalid)
	errCriticalHeader = fmt.Errorf(`%w: it has a "crit" header, and no extension is supported`, ErrInvalid)
	errOtherAlgorithm = fmt.Errorf("%w: its algorithm is not HS256 with --token-keys, or one of %s with --token-jwks",
		ErrInvalid, providerAlgorithms)
)

// otherKeyPattern matches the keys of other files, one of which is public.
var otherKeyPattern = regexp.MustCompile(`^(age1|AGE-SECRET-KEY-|PLAYHEAD-SEGMENT-KEY-)`)

type claims struct {
	jwt.RegisteredClaims
	Title     string           `json:"title,omitempty"`
	Directory jwt.ClaimStrings `json:"directory,omitempty"`
	Scope     any              `json:"scope,omitempty"`
}

// UnmarshalJSON ignores a claim such as "Scope": names are case-sensitive by RFC 7519, section 7.3.
func (c *claims) UnmarshalJSON(object []byte) error {
	return decodeExactMembers(object, map[string]any{
		"iss": &c.Issuer, "sub": &c.Subject, "aud": &c.Audience, "exp": &c.ExpiresAt, "nbf": &c.NotBefore, "jti": &c.ID,
		"title": &c.Title, "directory": &c.Directory, "scope": &c.Scope,
	})
}

// decodeExactMembers decodes each member of object that has a name in targets. For a struct, encoding/json would ignore case.
func decodeExactMembers(object []byte, targets map[string]any) error {
	var members map[string]json.RawMessage
	err := json.Unmarshal(object, &members)
	for name, target := range targets {
		if member, exists := members[name]; exists {
			err = errors.Join(err, json.Unmarshal(member, target))
		}
	}
	return err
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
	parser := newParser([]string{jwt.SigningMethodHS256.Name}, jwt.WithAudience(Audience))
	return &Keys{secrets: jwt.VerificationKeySet{Keys: secrets}, parser: parser}, nil
}

// Mint returns a URL-safe token for grant.
func (k *Keys) Mint(grant Grant) (string, error) {
	payload := claims{Title: grant.TitleID, Directory: grant.Directories.names, RegisteredClaims: jwt.RegisteredClaims{
		Audience: []string{Audience}, Subject: grant.Subject, ID: grant.ID, ExpiresAt: jwt.NewNumericDate(grant.ExpiresAt),
	}}
	if grant.IsOperator {
		payload.Scope = operatorScope
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, payload).SignedString(k.secrets.Keys[0])
}

// Verify returns the grant of text, or an error that wraps ErrMissing, ErrExpired or ErrInvalid.
func (k *Keys) Verify(text string) (Grant, error) {
	return parseGrant(k.parser, text, func(*jwt.Token) (any, error) { return k.secrets, nil })
}

func newParser(algorithms []string, options ...jwt.ParserOption) *jwt.Parser {
	return jwt.NewParser(append(options,
		jwt.WithValidMethods(algorithms), jwt.WithExpirationRequired(), jwt.WithLeeway(clockSkew), jwt.WithStrictDecoding())...)
}

func parseGrant(parser *jwt.Parser, text string, findKey jwt.Keyfunc) (Grant, error) {
	if text == "" {
		return Grant{}, ErrMissing
	}
	if len(text) > MaxBytes {
		return Grant{}, fmt.Errorf("%w: it is longer than %d bytes", ErrInvalid, MaxBytes)
	}
	var payload claims
	hasValidAlgorithm := false
	parsed, err := parser.ParseWithClaims(text, &payload, func(parsed *jwt.Token) (any, error) {
		hasValidAlgorithm = true
		if _, hasExtensions := parsed.Header["crit"]; hasExtensions {
			return nil, errCriticalHeader
		}
		return findKey(parsed)
	})
	if err != nil {
		return Grant{}, convertParseError(err, hasValidAlgorithm)
	}
	// A provider lists all its scopes in the claim, in one string or as an array.
	scopeText, _ := payload.Scope.(string)
	scopeArray, _ := payload.Scope.([]any)
	isOperator := scopeText == operatorScope || parsed.Method != jwt.SigningMethodHS256 &&
		(slices.Contains(strings.Fields(scopeText), operatorScope) || slices.Contains(scopeArray, operatorScope))
	grant := Grant{
		TitleID: payload.Title, IsOperator: isOperator, Subject: payload.Subject, ID: payload.ID, ExpiresAt: payload.ExpiresAt.Time,
	}
	switch grant.Directories, err = ParseDirectories(payload.Directory); {
	case time.Now().After(grant.ExpiresAt): // clockSkew applies only to "nbf".
		return Grant{}, ErrExpired
	case err != nil:
		return Grant{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	case grant.TitleID == "" && grant.Directories.IsEmpty() && !grant.IsOperator:
		return Grant{}, fmt.Errorf(`%w: it has neither a "title" or "directory" claim nor "scope": %q`, ErrInvalid, operatorScope)
	}
	return grant, nil
}

// convertParseError replaces the library's text, which can quote parts of the token.
func convertParseError(err error, hasValidAlgorithm bool) error {
	switch {
	case errors.Is(err, jwt.ErrTokenMalformed):
		return fmt.Errorf("%w: it is not a well-formed JWT", ErrInvalid)
	case !hasValidAlgorithm:
		return errOtherAlgorithm
	case errors.Is(err, errCriticalHeader):
		return errCriticalHeader
	case errors.Is(err, ErrUndecided):
		return ErrUndecided
	case errors.Is(err, jwt.ErrTokenExpired):
		return ErrExpired
	case errors.Is(err, jwt.ErrTokenInvalidIssuer):
		return fmt.Errorf(`%w: its "iss" differs from --token-issuer`, ErrInvalid)
	case errors.Is(err, jwt.ErrTokenInvalidClaims):
		return fmt.Errorf(`%w: expected an "exp" claim, no future "nbf", and "aud": %q or a provider's configured "aud" and "iss"`,
			ErrInvalid, Audience)
	default:
		return fmt.Errorf("%w: it is not signed with a configured key", ErrInvalid)
	}
}
