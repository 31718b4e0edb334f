package token

import (
	"crypto"
	"crypto/rand"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/stretchr/testify/require"
)

// simulatedProvider answers within a synctest bubble.
type simulatedProvider struct {
	body  atomic.Value
	delay atomic.Int64
}

func (p *simulatedProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	body := p.body.Load().(string)
	select {
	case <-time.After(time.Duration(p.delay.Load())):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func (p *simulatedProvider) publishEntries(entries ...string) {
	p.body.Store(`{"keys": [` + strings.Join(entries, ",") + "]}")
}

func startSimulatedProvider(t *testing.T, entries ...string) (*simulatedProvider, *Verifier) {
	started := &simulatedProvider{}
	started.publishEntries(entries...)
	config := ProviderConfig{KeySetURL: testIssuer + "/keys", Issuer: testIssuer, Audience: "video", transport: started}
	verifier, err := NewVerifier(t.Context(), Config{Provider: config}, discardLogger)
	require.NoError(t, err)
	return started, verifier
}

func formatEntry(t *testing.T, id string, key crypto.Signer, addedMembers map[string]any) string {
	public, err := jwkset.NewJWKFromKey(key.Public(), jwkset.JWKOptions{})
	require.NoError(t, err)
	members := map[string]any{"kid": id, "kty": "EC", "crv": "P-256", "x": public.Marshal().X, "y": public.Marshal().Y}
	maps.Copy(members, addedMembers)
	text, err := json.Marshal(members)
	require.NoError(t, err)
	return string(text)
}

func signWithID(t *testing.T, id string, key crypto.Signer) string {
	return signToken(t, "ES256", key, map[string]any{"kid": id}, map[string]any{"jti": rand.Text()})
}

func TestRemovedKeyEndsWhateverElseTheKeySetHolds(t *testing.T) {
	removed, other := generateSigner(t), generateSigner(t)
	for entries, hasUsableKey := range map[string]bool{
		"": false, `{"kty": "OKP", "crv": "Ed448", "x": "AA"}`: false, `null, 7, {"kty": "RSA", "n": "!", "e": []}`: false,
		formatEntry(t, "other", other, map[string]any{"x5c": []string{"!"}, "x5t": "00"}):                true,
		formatEntry(t, "a", other, map[string]any{"use": "tls"}) + "," + formatEntry(t, "b", other, nil): true,
	} {
		synctest.Test(t, func(t *testing.T) {
			provider, verifier := startSimulatedProvider(t, formatEntry(t, "removed", removed, nil))
			provider.publishEntries(entries)
			provider.delay.Store(int64(keyFetchTimeout - time.Second))
			// This token enters the cache just before the slowest refresh ends.
			cachedAfter, text := keyRefreshInterval+keyFetchTimeout-2*time.Second, signWithID(t, "removed", removed)
			time.Sleep(cachedAfter)
			_, err := verifier.Verify(text, getDeadline())
			require.NoError(t, err)
			time.Sleep(2*time.Minute - cachedAfter)
			_, err = verifier.Verify(text, getDeadline())
			require.ErrorIs(t, err, ErrInvalid, entries)
			require.Equal(t, hasUsableKey, verifier.DescribeFault() == "", entries)
		})
	}
}

func TestEachEntryOfAKeyIDIsTriedIfItIsForSignatures(t *testing.T) {
	key, other := generateSigner(t), generateSigner(t)
	for _, test := range []struct {
		members map[string]any
		isValid bool
	}{
		{nil, true}, {map[string]any{"use": "sig", "alg": "ES256", "key_ops": []string{"verify"}}, true},
		{map[string]any{"x5t": "00", "Use": "enc"}, true}, {map[string]any{"use": "enc"}, false},
		{map[string]any{"key_ops": []string{"deriveKey"}}, false}, {map[string]any{"alg": "ECDH-ES"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, verifier := startSimulatedProvider(t, formatEntry(t, "shared", key, map[string]any{"use": "enc"}),
				formatEntry(t, "shared", other, nil), formatEntry(t, "shared", key, test.members))
			_, err := verifier.Verify(signWithID(t, "shared", key), getDeadline())
			require.Equal(t, test.isValid, err == nil, test.members)
		})
	}
}

func TestKeySetThatCannotBeRefreshedIsAFault(t *testing.T) {
	key := generateSigner(t)
	for _, body := range []string{`{"status": "maintenance"}`, `{"keys": null}`, `{"keys": {}}`, `{"Keys": []}`, `{"keys": [`} {
		synctest.Test(t, func(t *testing.T) {
			provider, verifier := startSimulatedProvider(t, formatEntry(t, "key", key, nil))
			provider.body.Store(body)
			time.Sleep(maxKeyAge + time.Second)
			_, err := verifier.Verify(signWithID(t, "key", key), getDeadline())
			require.NoError(t, err, body)
			require.Contains(t, verifier.DescribeFault(), "--token-jwks has been unreadable")
			provider.publishEntries(formatEntry(t, "key", key, nil))
			time.Sleep(unknownKeyInterval)
			require.Empty(t, verifier.DescribeFault())
		})
	}
}

func TestUnknownKeyWaitsOnlyUntilTheDeadline(t *testing.T) {
	oldKey, newKey := generateSigner(t), generateSigner(t)
	synctest.Test(t, func(t *testing.T) {
		provider, verifier := startSimulatedProvider(t, formatEntry(t, "old", oldKey, nil))
		provider.publishEntries(formatEntry(t, "new", newKey, nil))
		provider.delay.Store(int64(1500 * time.Millisecond))
		text, deadline := signWithID(t, "new", newKey), time.Now().Add(500*time.Millisecond)
		_, err := verifier.Verify(text, deadline)
		require.ErrorIs(t, err, ErrUndecided)
		require.Zero(t, time.Since(deadline))
		_, err = verifier.Verify(text, getDeadline())
		require.NoError(t, err)

		provider.delay.Store(0)
		for range 25 {
			startedAt := time.Now()
			_, err = verifier.Verify(signWithID(t, "old", oldKey), startedAt.Add(500*time.Millisecond))
			require.ErrorIs(t, err, ErrInvalid)
			require.Zero(t, time.Since(startedAt), "the request has waited for the limit on fetches")
			time.Sleep(time.Second)
		}
	})
}

func TestKeySetIsRefreshedBeforeTheFirstAnswerAfterAPause(t *testing.T) {
	key := generateSigner(t)
	synctest.Test(t, func(t *testing.T) {
		provider, verifier := startSimulatedProvider(t, formatEntry(t, "removed", key, nil))
		synctest.Wait()
		provider.publishEntries()
		paused := *verifier.provider.snapshot.Load()
		paused.attemptedAt = time.Now().Add(-time.Hour)
		verifier.provider.snapshot.Store(&paused)
		_, err := verifier.Verify(signWithID(t, "removed", key), getDeadline())
		require.ErrorIs(t, err, ErrInvalid)
	})
}
