package peercache

import (
	"bytes"
	"crypto/rand"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/gatewaypb"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const objectBytes = 200_000

func newObject(isSealed bool) storeclient.Object {
	data := make([]byte, objectBytes)
	_, _ = rand.Read(data)
	return storeclient.Object{Data: data, Digest: segment.ComputeDigest(data), IsSealed: isSealed}
}

func TestContentIsVerifiedAndNeverPlaintextOfAnEncryptedTitle(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment.keys")
	require.NoError(t, keyring.Create(path))
	sealer, err := keyring.Load(path)
	require.NoError(t, err)
	for requested, expected := range map[storeview.ByteRange]storeview.ByteRange{
		{}:                                     {Length: objectBytes},
		{Offset: 7, Length: 4096}:              {Offset: 7, Length: 4096},
		{Offset: objectBytes - 50, Length: 99}: {Offset: objectBytes - 50, Length: 50},
		{Offset: 7, Length: objectBytes / 2}:   {Length: objectBytes},
	} {
		for _, object := range []storeclient.Object{newObject(false), newObject(true)} {
			response, err := encodeContent(sealer, segment.Key{}, requested, object)
			require.NoError(t, err)
			decoded, err := decodeContent(sealer, segment.Key{}, requested, response)
			require.NoError(t, err)
			object.Data = object.Data[expected.Offset:][:expected.Length]
			require.Equal(t, storeview.NewPartialObject(object, expected.Offset, objectBytes), decoded)
			require.Equal(t, !object.IsSealed, bytes.Contains(response.Content, object.Data))
			if object.IsSealed {
				_, err = sealer.Open(segment.Key{}, response.Content)
				require.Error(t, err, "as a stored object")
				_, err = decodeContent(sealer, segment.Key{Index: 1}, requested, response)
				require.Error(t, err, "for another key")
			}
			response.Content[40] ^= 1
			_, err = decodeContent(sealer, segment.Key{}, requested, response)
			require.Error(t, err, "with a changed bit")
		}
	}
}

func FuzzDecodedContentCoversTheRequestedRange(f *testing.F) {
	response, err := encodeContent(nil, segment.Key{}, storeview.ByteRange{Offset: 3, Length: 5}, newObject(false))
	require.NoError(f, err)
	f.Add(response.Content, uint32(3), uint32(5))
	f.Fuzz(func(t *testing.T, content []byte, offset, length uint32) {
		requested := storeview.ByteRange{Offset: int(offset), Length: int(length)}
		if decoded, err := decodeContent(nil, segment.Key{}, requested, &gatewaypb.ReadResponse{Content: content}); err == nil {
			require.LessOrEqual(t, decoded.Offset, requested.Offset)
			require.GreaterOrEqual(t, decoded.Offset+len(decoded.Data), min(requested.Offset+requested.Length, decoded.Size))
		}
	})
}
