package httpapi

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

var (
	firstSegmentKey      = keyring.KeyPrefix + strings.Repeat("01", 32)
	firstSegmentKeyID, _ = keyring.ComputeKeyID(firstSegmentKey)
)

func encryptDelivery(t testing.TB, segmentKeys ...string) func(*Config) {
	path := filepath.Join(t.TempDir(), "segment.keys")
	require.NoError(t, keyfile.Create(path, segmentKeys...))
	keys, err := keyring.Load(path)
	require.NoError(t, err)
	return func(config *Config) { config.DeliveryKeys = keys }
}

func TestCiphertextFollowsRFC8216AndIsPublic(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(3)
		query := "?session=s&token=" + h.mintToken(token.Grant{TitleID: filmID})
		text := h.sendGet(formatTrackURL(film, "playlist.m3u8"+query)).Body.String()
		keyName, fileName := "keys/"+firstSegmentKeyID, "3."+firstSegmentKeyID+".m4s"
		require.Regexp(h, `#EXT-X-MAP:.*\n#EXT-X-KEY:METHOD=AES-128,URI="`+keyName+`\?session`, text)
		require.Contains(h, text, "\n"+fileName+"?session")

		key, response := h.sendGet(formatTrackURL(film, keyName+query)), h.sendGet(formatTrackURL(film, fileName+query))
		require.Equal(h, "no-store", key.Header().Get("Cache-Control"))
		require.Equal(h, cachePublicly, response.Header()["Cache-Control"])
		require.Empty(h, response.Header().Get("Cmsd-Dynamic"))
		ciphertext := response.Body.Bytes()
		require.Equal(h, `"`+segment.ComputeDigest(ciphertext).String()+`"`, response.Header().Get("ETag"))
		require.Equal(h, ciphertext[2:10], h.sendGet(formatTrackURL(film, fileName+query), "Range", "bytes=2-9").Body.Bytes())

		block, err := aes.NewCipher(key.Body.Bytes())
		require.NoError(h, err)
		cipher.NewCBCDecrypter(block, append(make([]byte, 15), 3)).CryptBlocks(ciphertext, ciphertext)
		plain := h.sendGet(formatTrackURL(film, "3.m4s"+query))
		paddingBytes := aes.BlockSize - plain.Body.Len()%aes.BlockSize
		require.Equal(h, append(plain.Body.Bytes(), bytes.Repeat([]byte{byte(paddingBytes)}, paddingBytes)...), ciphertext)

		require.Equal(h, cachePrivately, plain.Header()["Cache-Control"])
		require.Equal(h, cachePrivately, h.sendGet(formatTrackURL(film, "init.mp4"+query)).Header()["Cache-Control"])
		h.requireProblem(h.sendGet(formatTrackURL(film, fileName)), 401, "unauthorized")
		otherKeyURL := strings.Replace(formatTrackURL(film, keyName+query), "360p", "audio-0", 1)
		require.Equal(h, http.StatusOK, h.sendGet(otherKeyURL).Code)
		require.NotEqual(h, key.Body.Bytes(), h.sendGet(otherKeyURL).Body.Bytes())
		subtitleURL := strings.Replace(formatTrackURL(film, "3."+firstSegmentKeyID+".vtt"+query), "360p", "subtitles-0", 1)
		h.requireProblem(h.sendGet(subtitleURL), 404, "not_found")
	}, requireTokens(t), encryptDelivery(t, firstSegmentKey))
}

func TestCiphertextKeepsItsBytesAcrossARotation(t *testing.T) {
	newKey, fileName := keyring.GenerateKey(), "3."+firstSegmentKeyID+".m4s"
	var expected string
	for step, keys := range [][]string{{firstSegmentKey}, {firstSegmentKey, newKey}, {newKey, firstSegmentKey}, {newKey}} {
		runTest(t, func(h *harness) {
			h.publishSegment(3)
			text := h.sendGet(formatTrackURL(film, "playlist.m3u8")).Body.String()
			require.Equal(h, keys[0] == firstSegmentKey, strings.Contains(text, firstSegmentKeyID))
			switch response := h.sendGet(formatTrackURL(film, fileName)); step {
			case 0:
				expected = response.Body.String()
				require.Equal(h, http.StatusOK, response.Code)
			case 3:
				h.requireProblem(response, 410, "version_gone")
				h.requireProblem(h.sendGet(formatTrackURL(film, "keys/"+firstSegmentKeyID)), 410, "version_gone")
			default:
				require.Equal(h, expected, response.Body.String())
			}
		}, encryptDelivery(t, keys...))
	}
	runTest(t, func(h *harness) {
		h.publishSegment(3)
		h.requireProblem(h.sendGet(formatTrackURL(film, fileName)), 404, "not_found")
	})
}

func BenchmarkEncryptObject(b *testing.B) {
	s, c := &server{ciphertexts: newCiphertextCache()}, &call{deliveryKey: new([aes.BlockSize]byte)}
	plaintext := storeview.NewObject(storeclient.Object{Data: make([]byte, 1e6)})
	for index := uint32(0); b.Loop(); index++ {
		_, err := s.encryptObject(c, index, plaintext)
		require.NoError(b, err)
	}
}
