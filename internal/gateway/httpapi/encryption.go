package httpapi

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"strconv"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// Viewers who request a segment at about the same time share one ciphertext.
const ciphertextCacheBytes = 64 << 20

// DeliveryKeys is the part of keyring.Keyring from which the keys of HLS AES-128 derive.
type DeliveryKeys interface {
	GetActiveID() string
	DeriveDeliveryKey(id string, track segment.Key, epoch segment.Epoch) (key [aes.BlockSize]byte, isKnown bool)
}

// ciphertextID determines a ciphertext.
type ciphertextID struct {
	key             [aes.BlockSize]byte
	index           uint32
	plaintextDigest segment.Digest
}

func newCiphertextCache() *otter.Cache[ciphertextID, *storeview.Object] {
	return otter.Must(&otter.Options[ciphertextID, *storeview.Object]{
		MaximumWeight: ciphertextCacheBytes,
		Weigher:       func(_ ciphertextID, object *storeview.Object) uint32 { return uint32(object.Size) },
	})
}

// selectKeyID returns the segment key that a new playlist of track names, or "" if its segments are not encrypted.
func (s *server) selectKeyID(track segment.Track) string {
	if s.DeliveryKeys == nil || track.Kind() == segment.KindSubtitles {
		return ""
	}
	return s.DeliveryKeys.GetActiveID()
}

// selectDeliveryKey sets the deliveryKey of the call, for the track of key and the segment key keyID.
func (s *server) selectDeliveryKey(c *call, key segment.Key, keyID string) error {
	if s.selectKeyID(key.Track) == "" {
		return problem.Errorf(codeNotFound, "only video and audio are encrypted, and only by gateways with --encrypt-delivery")
	}
	key.Index = 0
	derived, isKnown := s.DeliveryKeys.DeriveDeliveryKey(keyID, key, c.epoch)
	if !isKnown {
		return problem.Errorf(problem.VersionGone, "--segment-keys lacks key %.40q: get the playlist again for its new URLs", keyID)
	}
	c.deliveryKey = &derived
	return nil
}

func (s *server) getDeliveryKey(c *call) error {
	key, err := parseTrackPath(c)
	if err != nil {
		return err
	} else if err := s.selectDeliveryKey(c, key, c.request.PathValue("key_id")); err != nil {
		return err
	}
	manifest, _, err := s.findTrack(c, key)
	if err != nil {
		return err
	} else if err := s.approveDelivery(c, manifest.IsSealed, manifest.Epochs); err != nil {
		return err
	}
	header := c.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header["Cache-Control"], header["Content-Length"] = cacheNever, []string{strconv.Itoa(aes.BlockSize)}
	_, _ = c.writer.Write(c.deliveryKey[:]) // It fails only if the client has left.
	return nil
}

// encryptObject returns the ciphertext of the whole segment at index under the call's deliveryKey, and recycles plaintext.
func (s *server) encryptObject(c *call, index uint32, plaintext *storeview.Object) (*storeview.Object, error) {
	defer plaintext.Recycle()
	encrypt := func(_ context.Context, id ciphertextID) (*storeview.Object, error) {
		block, err := aes.NewCipher(id.key[:])
		if err != nil {
			return nil, err
		}
		// RFC 8216 prescribes PKCS #7 padding, and the media sequence number as the IV.
		paddingBytes := aes.BlockSize - plaintext.Size%aes.BlockSize
		data := bytes.Join([][]byte{plaintext.Data, bytes.Repeat([]byte{byte(paddingBytes)}, paddingBytes)}, nil)
		cipher.NewCBCEncrypter(block, binary.BigEndian.AppendUint32(make([]byte, aes.BlockSize-4), index)).CryptBlocks(data, data)
		return storeview.NewObject(storeclient.Object{Data: data, Digest: segment.ComputeDigest(data)}), nil
	}
	return s.ciphertexts.Get(context.Background(), ciphertextID{*c.deliveryKey, index, plaintext.Digest},
		otter.LoaderFunc[ciphertextID, *storeview.Object](encrypt))
}
