package sealed

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

func TestHintsOfGCMChunks(t *testing.T) {
	store, key, plaintext := createStore(t), bytes.Repeat([]byte{7}, gcmKeyBytes), bytes.Repeat([]byte("0123456"), 100)
	block, err := aes.NewCipher(key)
	require.NoError(t, err)
	aead, err := cipher.NewGCMWithRandomNonce(block)
	require.NoError(t, err)
	stored := aead.Seal(nil, nil, plaintext, nil)
	require.NoError(t, store.Put(t.Context(), "film/1", bytes.NewReader(stored), -1))
	object, err := store.Stat(t.Context(), "film/1")
	require.NoError(t, err)
	withNonce := Chunk{Name: object.Name, Cipher: CipherGCM, Size: int64(len(plaintext)), StoredSize: object.Size, Key: key}
	withETag := withNonce
	withNonce.Nonce, withETag.ETag = stored[:gcmNonceBytes], object.Revision
	title := &ChunkedTitle{store: store, chunks: []*Chunk{&withNonce, &withETag}, endOffsets: []int64{700, 1400}}
	loadHint := title.NewHintLoader()
	for _, start := range []int64{0, 37, 690, 700, 737, 1380} {
		hint, err := loadHint(t.Context(), source.Range{Start: start, End: start + 20})
		require.NoError(t, err)
		require.Equal(t, plaintext[start%700:min(start%700+20, 700)], hint, "offset %d", start)
	}
}
