package token

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/segment"
)

const testIssuer = "https://login.example.org"

var discardLogger = slog.New(slog.DiscardHandler)

func getDeadline() time.Time { return time.Now().Add(time.Minute) }

type testProvider struct {
	*httptest.Server
	body       atomic.Value
	fetchCount atomic.Int64
}

func startProvider(t testing.TB, keys map[string]crypto.Signer) *testProvider {
	started := &testProvider{}
	started.publishKeys(t, keys)
	started.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		started.fetchCount.Add(1)
		time.Sleep(50 * time.Millisecond)
		_, _ = writer.Write(started.body.Load().([]byte))
	}))
	t.Cleanup(started.Close)
	return started
}

func (p *testProvider) publishKeys(t testing.TB, keys map[string]crypto.Signer) {
	var set jwkset.JWKSMarshal
	for id, key := range keys {
		public, err := jwkset.NewJWKFromKey(key.Public(), jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: id}})
		require.NoError(t, err)
		set.Keys = append(set.Keys, public.Marshal())
	}
	body, err := json.Marshal(set)
	require.NoError(t, err)
	p.body.Store(body)
}

func (p *testProvider) getConfig() Config {
	return Config{Provider: ProviderConfig{KeySetURL: p.URL, Issuer: testIssuer, Audience: "video"}}
}

func generateSigner(t testing.TB) crypto.Signer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

func signToken(t testing.TB, algorithm string, key any, header, changedClaims map[string]any) string {
	claims := jwt.MapClaims{"iss": testIssuer, "aud": "video", "exp": time.Now().Add(time.Hour).Unix(), "title": "film.mp4"}
	maps.Copy(claims, changedClaims)
	signed := jwt.NewWithClaims(jwt.GetSigningMethod(algorithm), claims)
	maps.Copy(signed.Header, header)
	text, err := signed.SignedString(key)
	require.NoError(t, err)
	return text
}

func writeKeyFile(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, keyfile.Create(path, testSecret))
	return path
}

func TestProviderTokenNeedsItsKeyAlgorithmIssuerAndAudience(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	_, edwardsKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	curveKey, otherKey := generateSigner(t), generateSigner(t)
	provider := startProvider(t, map[string]crypto.Signer{"rsa": rsaKey, "curve": curveKey, "edwards": edwardsKey})
	otherProvider := startProvider(t, map[string]crypto.Signer{"other": otherKey})
	config := provider.getConfig()
	config.KeysPath = writeKeyFile(t)
	verifier, err := NewVerifier(t.Context(), config, discardLogger)
	require.NoError(t, err)
	publicDER, err := x509.MarshalPKIXPublicKey(rsaKey.Public())
	require.NoError(t, err)

	type fields = map[string]any
	signWithCurve := func(claims fields) string { return signToken(t, "ES256", curveKey, fields{"kid": "curve"}, claims) }
	for index, test := range []struct{ text, expected string }{
		{signToken(t, "RS256", rsaKey, fields{"kid": "rsa"}, nil), ""},
		{signToken(t, "RS256", rsaKey, nil, nil), ""},
		{signToken(t, "EdDSA", edwardsKey, fields{"kid": "edwards"}, nil), ""},
		{signWithCurve(fields{"aud": []string{"account", "video"}}), ""},
		{signClaims("HS256", testSecret, validClaims), ""},
		{signToken(t, "PS256", rsaKey, fields{"kid": "rsa"}, nil), "its algorithm"},
		{signToken(t, "none", jwt.UnsafeAllowNoneSignatureType, nil, nil), "its algorithm"},
		{signToken(t, "HS256", publicDER, fields{"kid": "rsa"}, nil), "not signed with a configured key"},
		{signToken(t, "ES256", curveKey, fields{"kid": "rsa"}, nil), "not signed with a configured key"},
		{signToken(t, "ES256", otherKey, fields{"kid": "other", "jku": otherProvider.URL}, nil), "not signed with a configured key"},
		{signWithCurve(fields{"iss": testIssuer + "/"}), "--token-issuer"},
		{signWithCurve(fields{"iss": nil}), `"iss"`},
		{signWithCurve(fields{"aud": Audience}), `"aud"`},
		{signWithCurve(fields{"exp": nil}), `"exp"`},
		{signWithCurve(fields{"exp": 1}), "expired"},
		{signWithCurve(fields{"title": nil, "scope": "openid operators"}), "neither"},
		{signWithCurve(fields{"title": nil, "scope": []string{"camera operator"}}), "neither"},
		{signWithCurve(fields{"title": nil, "scope": fields{"job": "camera operator"}}), "neither"},
		{signWithCurve(fields{"directory": ""}), "directory 1 of 1"},
	} {
		grant, err := verifier.Verify(test.text, getDeadline())
		if require.Equal(t, test.expected == "", grant.AllowsTitle("film.mp4"), index); test.expected != "" {
			require.ErrorContains(t, err, test.expected, index)
		}
		require.False(t, grant.IsOperator)
	}
	require.Zero(t, otherProvider.fetchCount.Load())
	for _, scope := range []any{"openid operator", []string{"operator", "openid"}} {
		grant, err := verifier.Verify(signWithCurve(fields{"scope": scope}), getDeadline())
		require.NoError(t, err)
		require.True(t, grant.IsOperator)
	}
}

func TestNewKeyCostsOneFetch(t *testing.T) {
	provider, newKey := startProvider(t, map[string]crypto.Signer{"old": generateSigner(t)}), generateSigner(t)
	verifier, err := NewVerifier(t.Context(), provider.getConfig(), discardLogger)
	require.NoError(t, err)
	provider.publishKeys(t, map[string]crypto.Signer{"new": newKey})
	_, err = verifier.Verify(signToken(t, "ES256", newKey, map[string]any{"kid": "new"}, nil), time.Time{})
	require.ErrorIs(t, err, ErrInvalid)
	var group sync.WaitGroup
	for range 50 {
		text := signToken(t, "ES256", newKey, map[string]any{"kid": "new"}, nil)
		group.Go(func() {
			_, err := verifier.Verify(text, getDeadline())
			assert.NoError(t, err)
		})
	}
	group.Wait()
	for range 50 {
		_, err := verifier.Verify(signToken(t, "ES256", newKey, map[string]any{"kid": rand.Text()}, nil), getDeadline())
		require.ErrorIs(t, err, ErrInvalid)
	}
	require.EqualValues(t, 2, provider.fetchCount.Load())
}

func TestOutageOfTheProviderKeepsItsKeys(t *testing.T) {
	key := generateSigner(t)
	for _, body := range []string{`{"status": "maintenance"}`, "<html>", ""} {
		provider := startProvider(t, map[string]crypto.Signer{"known": key})
		verifier, err := NewVerifier(t.Context(), provider.getConfig(), discardLogger)
		require.NoError(t, err)
		if provider.body.Store([]byte(body)); body == "" {
			provider.Close()
		}
		_, err = verifier.Verify(signToken(t, "ES256", key, map[string]any{"kid": "unknown"}, nil), getDeadline())
		require.ErrorIs(t, err, ErrInvalid)
		_, err = verifier.Verify(signToken(t, "ES256", key, map[string]any{"kid": "known"}, nil), getDeadline())
		require.NoError(t, err)
		_, err = NewVerifier(t.Context(), provider.getConfig(), discardLogger)
		require.ErrorContains(t, err, "--token-jwks: ")
	}
}

func TestInvalidConfigNamesItsFlag(t *testing.T) {
	keysPath := writeKeyFile(t)
	for expected, config := range map[string]Config{
		"--token-issuer requires":         {Provider: ProviderConfig{Issuer: testIssuer}},
		"expected an https:// URL":        {Provider: ProviderConfig{KeySetURL: "http://login.invalid/keys"}},
		"--token-issuer and":              {Provider: ProviderConfig{KeySetURL: "https://login.invalid/keys", Audience: Audience}},
		"require --token-keys":            {PublicDirectories: []string{"open"}},
		"--public-directories: directory": {KeysPath: keysPath, PublicDirectories: []string{"open", "/"}},
		"--revoked-tokens: open":          {KeysPath: keysPath, RevocationsPath: keysPath + ".txt"},
		`line 1: expected "sub VALUE"`:    {KeysPath: keysPath, RevocationsPath: keysPath},
	} {
		_, err := NewVerifier(t.Context(), config, discardLogger)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), testSecret)
	}
}

func TestDirectoriesContainOnlyWhatIsBelowThem(t *testing.T) {
	directories, err := ParseDirectories([]string{"/courses/Physics 1/", "./Économie"})
	require.NoError(t, err)
	for name, expected := range map[string]bool{
		"courses/Physics 1/a.mp4": true, "courses/Physics 1/week/a.mp4": true, "E\u0301conomie/a.mp4": true,
		"courses/Physics 1": false, "courses/Physics 10/a.mp4": false, "courses/Physics 1.mp4": false, "courses/a.mp4": false,
		"courses/Physics 1/../a.mp4": false, "other/courses/Physics 1/a.mp4": false, "courses/physics 1/a.mp4": false, "": false,
	} {
		require.Equal(t, expected, directories.ContainsTitle(segment.EncodeTitleID(name)), name)
	}
	for path, expected := range map[string]bool{
		"Économie": true, "Économie/1/": true, "Économie/..": false, "courses": false, "": false,
	} {
		require.Equal(t, expected, directories.ContainsDirectory(path), path)
	}
	for _, name := range []string{"", "/", ".", "..", "a/../b", "a//b"} {
		_, err := ParseDirectories([]string{name})
		require.Error(t, err, name)
	}
	all, err := ParseDirectories([]string{"*"})
	require.NoError(t, err)
	require.True(t, all.ContainsTitle("film.mp4") && all.ContainsDirectory(""))
}

func TestCachedTokenExpiresByTheWallClock(t *testing.T) {
	verifier, err := NewVerifier(t.Context(), Config{KeysPath: writeKeyFile(t)}, discardLogger)
	require.NoError(t, err)
	grant := Grant{TitleID: "film.mp4", ExpiresAt: time.Unix(time.Now().Unix()-3600, 0)}
	text, err := verifier.Keys.Mint(grant)
	require.NoError(t, err)
	// This is the entry of a token that was verified just before the wall clock jumped past its expiry.
	verifier.grants.Set(text, cachedGrant{Grant: grant, validUntil: time.Now().Add(grantCacheLifetime)})
	_, err = verifier.Verify(text, getDeadline())
	require.ErrorContains(t, err, "expired")
}

func TestRevocationsFollowTheirFile(t *testing.T) {
	keysPath := writeKeyFile(t)
	path := keysPath + ".txt"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("SUB: \"Ada L\"\r\n")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	synctest.Test(t, func(t *testing.T) {
		verifier, err := NewVerifier(t.Context(), Config{KeysPath: keysPath, RevocationsPath: path}, discardLogger)
		require.NoError(t, err)
		var texts []string
		for _, grant := range []Grant{{Subject: "Ada L"}, {Subject: "bob", ID: "7"}, {Subject: "7"}} {
			grant.TitleID, grant.ExpiresAt = "film.mp4", time.Now().Add(time.Hour)
			text, err := verifier.Keys.Mint(grant)
			require.NoError(t, err)
			texts = append(texts, text)
		}
		time.Sleep(revocationInterval / 2)
		for index, step := range []struct {
			content   string
			isRevoked []bool
			hasFault  bool
		}{
			{"# none\n", []bool{false, false, false}, false},
			{utf16, []bool{true, false, false}, false},
			{"", []bool{true, false, false}, false}, // The file is being rewritten.
			{"sub Ada L", []bool{true, false, false}, false},
			{"Ada L\njti 7\n", []bool{true, true, false}, true},
			{"Ada L\n", []bool{true, true, false}, true},
			{"Ada L\n", []bool{true, true, false}, true},
			{"\ufeffjti=7 \r\n", []bool{true, true, false}, false},
			{"jti\t7", []bool{false, true, false}, false},
			{"sub 7 # left the course\nsub: \"Ada L\",\t# also", []bool{true, true, true}, false},
		} {
			require.NoError(t, os.WriteFile(path, []byte(step.content), 0o600))
			time.Sleep(revocationInterval)
			for offset, text := range texts {
				_, err := verifier.Verify(text, getDeadline())
				require.Equal(t, step.isRevoked[offset], err != nil, "step %d, token %d", index, offset)
			}
			require.Equal(t, step.hasFault, verifier.DescribeFault() != "")
		}
	})
}

func TestOutdatedRevocationsAreReadBeforeAnAnswer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "revoked.txt")
	require.NoError(t, os.WriteFile(path, []byte("sub ada"), 0o600))
	synctest.Test(t, func(t *testing.T) {
		list, grant := &revocationList{path: path}, Grant{Subject: "ada"}
		list.storeSnapshot(map[revocation]bool{}, time.Now().Add(-time.Minute))
		for _, expectedDelay := range []time.Duration{maxRevocationAge, 0} { // No read ends, as with a hung file.
			startedAt := time.Now()
			require.NoError(t, list.checkGrant(grant, getDeadline()))
			require.Equal(t, expectedDelay, time.Since(startedAt))
		}

		list.storeSnapshot(map[revocation]bool{}, time.Now().Add(-time.Minute)) // The process was paused for a minute.
		go list.followFile(t.Context(), discardLogger)
		require.NoError(t, list.checkGrant(grant, time.Time{}))
		require.ErrorIs(t, list.checkGrant(grant, getDeadline()), errRevoked)
	})
}

func TestUnquotedRevocationWithSpacesCoversEachReading(t *testing.T) {
	list := &revocationList{path: filepath.Join(t.TempDir(), "revoked.txt")}
	require.NoError(t, os.WriteFile(list.path, []byte("sub ada bob, eve # left\nsub \"Grace H\""), 0o600))
	entries, err := list.readEntries()
	require.NoError(t, err)
	list.storeSnapshot(entries, time.Now())
	for subject, isRevoked := range map[string]bool{
		"ada": true, "bob": true, "eve": true, "ada bob, eve": true, "Grace H": true, "Grace": false, "left": false, "": false,
	} {
		require.Equal(t, isRevoked, list.checkGrant(Grant{Subject: subject, ID: "7"}, time.Time{}) != nil, subject)
	}
}

func TestRevocationOfAnotherSpellingAppliesOrIsAnError(t *testing.T) {
	list := &revocationList{path: filepath.Join(t.TempDir(), "revoked.txt")}
	for content, isValid := range map[string]bool{
		"sub jose\u0301": true, "sub “josé”": true, "sub josé # Jos\xe9": true, "sub jos\xe9": false, "\ufeffsub jos\xe9": false,
	} {
		require.NoError(t, os.WriteFile(list.path, []byte(content), 0o600))
		entries, err := list.readEntries()
		require.Equal(t, isValid, entries[revocation{"sub", "josé"}], "%q", content)
		require.Equal(t, isValid, err == nil, "%q", content)
	}
}

func TestRevocationThatIsAppendedToAnUnterminatedLineKeepsBoth(t *testing.T) {
	for _, line := range []string{"sub adajti 7", `sub: "ada"jti: 7`} {
		readings, err := parseRevocation(line)
		require.NoError(t, err)
		require.Subset(t, readings, []revocation{{"sub", "ada"}, {"jti", "7"}}, line)
	}
}

func TestJoinedRevocationsCanHaveQuotesAndComments(t *testing.T) {
	for line, subjects := range map[string][]string{
		`sub "Grace H"sub bob`: {"Grace H", "bob"}, `sub joesub "Alan T"`: {"joe", "Alan T"}, "sub Ada Lsub bob": {"Ada L", "bob"},
		"sub ada # leftsub eve": {"ada", "eve"}, "sub kimsub tom # left": {"kim", "tom"}, "sub asub b": {"a", "b"},
	} {
		readings, err := parseRevocation(line)
		require.NoError(t, err)
		require.Subset(t, readings, []revocation{{"sub", subjects[0]}, {"sub", subjects[1]}}, line)
	}
	for _, line := range []string{`sub "pubsub bob"`, "sub ada # not sub bob", "sub ada # pubsub bob has left"} {
		readings, err := parseRevocation(line)
		require.NoError(t, err)
		require.NotContains(t, readings, revocation{"sub", "bob"}, line)
	}
}

func TestRevocationThatIsAppendedToAnUnterminatedCommentApplies(t *testing.T) {
	list := revocationList{path: filepath.Join(t.TempDir(), "revoked")}
	lines := []string{
		"# Former staffsub bob", `# 2027-01-10:sub "Grace H" # left`, "# sub adajti 7f3c",
		"# sub kim", "#sub tom", "##sub eve", "# Write lines such as sub joe", "# The pubsub service has no tokens",
	}
	require.NoError(t, os.WriteFile(list.path, []byte(strings.Join(lines, "\n")), 0o600))
	entries, err := list.readEntries()
	require.NoError(t, err)
	require.Subset(t, entries, map[revocation]bool{{"sub", "bob"}: true, {"sub", "Grace H"}: true, {"jti", "7f3c"}: true})
	for _, subject := range []string{"ada", "kim", "tom", "eve", "joe", "service"} {
		require.NotContains(t, entries, revocation{"sub", subject})
	}
}

func TestHungRevocationFileIsAFaultUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	config := Config{KeysPath: writeKeyFile(t), RevocationsPath: filepath.Join(t.TempDir(), "revoked.txt")}
	require.NoError(t, os.WriteFile(config.RevocationsPath, nil, 0o600))
	verifier, err := NewVerifier(t.Context(), config, discardLogger)
	require.NoError(t, err)
	text, err := verifier.Keys.Mint(Grant{TitleID: "film.mp4", Subject: "ada", ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	// A read of a FIFO hangs while a writer holds it open.
	replacementPath := config.RevocationsPath + ".new"
	require.NoError(t, syscall.Mkfifo(replacementPath, 0o600))
	writer, err := os.OpenFile(replacementPath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, os.Rename(replacementPath, config.RevocationsPath))
	require.Eventually(t, func() bool { return strings.Contains(verifier.DescribeFault(), "no answer") }, time.Minute, time.Second)
	_, err = verifier.Verify(text, time.Now())
	require.ErrorIs(t, err, ErrUndecided)

	require.NoError(t, os.WriteFile(replacementPath, []byte("sub ada"), 0o600))
	require.NoError(t, os.Rename(replacementPath, config.RevocationsPath))
	require.Eventually(t, func() bool { return verifier.DescribeFault() == "" }, time.Minute, time.Second/10)
	_, err = verifier.Verify(text, getDeadline())
	require.ErrorIs(t, err, errRevoked)
}

// BenchmarkCachedToken verifies a provider's token for a directory, with a list of revocations.
func BenchmarkCachedToken(b *testing.B) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(b, err)
	config := startProvider(b, map[string]crypto.Signer{"key": key}).getConfig()
	config.RevocationsPath = filepath.Join(b.TempDir(), "revoked.txt")
	require.NoError(b, os.WriteFile(config.RevocationsPath, []byte("sub bob"), 0o600))
	verifier, err := NewVerifier(b.Context(), config, discardLogger)
	require.NoError(b, err)
	text := signToken(b, "RS256", key, nil, map[string]any{"sub": "ada", "jti": "7", "directory": "course"})
	for b.Loop() {
		if grant, err := verifier.Verify(text, getDeadline()); err != nil || !grant.AllowsTitle("course~2Flecture.mp4") {
			b.Fatal(err)
		}
	}
}
