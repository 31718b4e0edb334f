package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/keyfile"
)

const (
	testSecret  = "0123456789abcdef0123456789abcdef"
	validClaims = `{"aud":"playhead","exp":99999999999,"title":"film.mp4"}`
)

func loadKeys(t testing.TB, secrets ...string) *Keys {
	path := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, keyfile.Create(path, secrets...))
	keys, err := Load(path)
	require.NoError(t, err)
	return keys
}

// signClaims mints a token without the JWT library, as the documentation describes.
func signClaims(algorithm, secret, claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	signed := encode(fmt.Appendf(nil, `{"alg":%q}`, algorithm)) + "." + encode([]byte(claims))
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(signed))
	return signed + "." + encode(mac.Sum(nil))
}

func TestPlaybackTokenCoversOneTitle(t *testing.T) {
	grant, err := loadKeys(t, testSecret).Verify(signClaims("HS256", testSecret, validClaims))
	require.NoError(t, err)
	require.True(t, grant.AllowsTitle("film.mp4"))
	require.False(t, grant.AllowsTitle("other.mp4"))
	require.False(t, grant.IsOperator)
	require.False(t, Grant{}.AllowsTitle(""))
}

func TestRotation(t *testing.T) {
	newSecret := GenerateKey()
	expected := Grant{IsOperator: true, Subject: "ada", ExpiresAt: time.Unix(time.Now().Unix()+3600, 0)}
	text, err := loadKeys(t, testSecret, newSecret).Mint(expected)
	require.NoError(t, err)
	grant, err := loadKeys(t, newSecret, testSecret).Verify(text)
	require.NoError(t, err)
	require.Equal(t, expected, grant)
	require.True(t, grant.AllowsTitle("film.mp4"))
	_, err = loadKeys(t, newSecret).Verify(text)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestRejectedTokens(t *testing.T) {
	keys := loadKeys(t, testSecret)
	signModified := func(from, to string) string {
		return signClaims("HS256", testSecret, strings.Replace(validClaims, from, to, 1))
	}
	unsigned := signClaims("none", testSecret, validClaims)
	for expected, texts := range map[error][]string{
		ErrMissing: {""},
		ErrExpired: {signModified("99999999999", "1000"), signModified("99999999999", fmt.Sprint(time.Now().Unix()-1))},
		ErrInvalid: {
			"text", unsigned[:strings.LastIndex(unsigned, ".")+1], signClaims("HS256", GenerateKey(), validClaims),
			signModified("playhead", "other"), signModified("exp", "iat"), signModified("title", "sub"),
			signModified("{", `{"nbf":99999999990,`), signModified("film", strings.Repeat("a", MaxBytes)),
		},
	} {
		for _, text := range texts {
			grant, err := keys.Verify(text)
			require.ErrorIs(t, err, expected, text)
			require.Zero(t, grant)
		}
	}
}

func TestClaimNamesAreCaseSensitive(t *testing.T) {
	keys := loadKeys(t, testSecret)
	claims := strings.Replace(validClaims, "}", `,"sub":"ada","jti":"7"}`, 1)
	expected, err := keys.Verify(signClaims("HS256", testSecret, claims))
	require.NoError(t, err)
	for _, member := range []string{
		`"Scope":"operator"`, `"\u017fcope":"operator"`, `"DIRECTORY":"*"`, `"Sub":"sales"`, `"Jti":"8"`, `"Title":7`, `"Exp":1`,
	} {
		grant, err := keys.Verify(signClaims("HS256", testSecret, strings.Replace(claims, "}", ","+member+"}", 1)))
		require.NoError(t, err, member)
		require.Equal(t, expected, grant, member)
	}
	for _, name := range []string{"aud", "exp", "title"} {
		_, err := keys.Verify(signClaims("HS256", testSecret, strings.Replace(claims, name, strings.ToUpper(name), 1)))
		require.ErrorIs(t, err, ErrInvalid, name)
	}
}

func TestTokenWithACriticalExtensionIsRefused(t *testing.T) {
	text := signToken(t, "HS256", []byte(testSecret), map[string]any{"crit": []string{"cnf"}}, map[string]any{"aud": Audience})
	_, err := loadKeys(t, testSecret).Verify(text)
	require.ErrorIs(t, err, errCriticalHeader)
}

func TestUnsuitableSecretIsRefused(t *testing.T) {
	for secret, expected := range map[string]string{"password": "expected at least 32", "age1" + testSecret: "found a source"} {
		path := filepath.Join(t.TempDir(), "token.keys")
		require.NoError(t, keyfile.Create(path, secret))
		_, err := Load(path)
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkVerify(b *testing.B) {
	keys, text := loadKeys(b, testSecret), signClaims("HS256", testSecret, validClaims)
	for b.Loop() {
		_, _ = keys.Verify(text)
	}
}
