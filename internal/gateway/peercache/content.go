package peercache

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/gatewaypb"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// deriveSealingKey returns a key that no stored object has, so a response is valid neither in the store nor for another range.
func deriveSealingKey(key segment.Key, requested storeview.ByteRange) segment.Key {
	key.Title.TitleHash = segment.HashTitle(fmt.Sprint("\x00peer", key.Title.TitleHash, requested.Offset, requested.Length))
	return key
}

// encodeContent returns the requested bytes of object, or all of them if the rest is small.
func encodeContent(
	sealer storeclient.Sealer, key segment.Key, requested storeview.ByteRange, object storeclient.Object,
) (*gatewaypb.ReadResponse, error) {
	content := &gatewaypb.Content{
		Data: object.Data, Size: uint32(len(object.Data)), Digest: object.Digest[:],
		FirstEpoch: uint32(object.Epochs.First), LastEpoch: uint32(object.Epochs.Last),
	}
	if size := len(object.Data); requested.Offset >= size {
		return nil, fmt.Errorf("offset is %d, but %s has %d bytes", requested.Offset, key, size)
	} else if requested.Length > 0 && size > 2*requested.Length+minOmittedBytes {
		content.Data = object.Data[requested.Offset:min(requested.Offset+requested.Length, size)]
		content.RangeDigest = new(segment.ComputeDigest(content.Data))[:]
	}
	encoded, err := proto.Marshal(content)
	if err == nil && object.IsSealed {
		encoded, err = sealer.Seal(deriveSealingKey(key, requested), encoded)
	}
	return &gatewaypb.ReadResponse{Content: encoded, IsSealed: object.IsSealed}, err
}

// decodeContent reverses encodeContent, and verifies the bytes. sealer can be nil.
func decodeContent(
	sealer storeclient.Sealer, key segment.Key, requested storeview.ByteRange, response *gatewaypb.ReadResponse,
) (_ *storeview.Object, err error) {
	encoded, content := response.GetContent(), &gatewaypb.Content{}
	if response.GetIsSealed() {
		if sealer == nil {
			return nil, fmt.Errorf("%s is sealed and no segment key is configured", key)
		} else if encoded, err = sealer.Open(deriveSealingKey(key, requested), encoded); err != nil {
			return nil, err
		}
	}
	if err := proto.Unmarshal(encoded, content); err != nil {
		return nil, err
	}
	size, digest := int(content.GetSize()), segment.ComputeDigest(content.GetData())
	offset, expectedLength, expectedDigest := 0, size, content.GetDigest()
	if content.GetRangeDigest() != nil && requested.Length > 0 {
		offset, expectedDigest = requested.Offset, content.GetRangeDigest()
		expectedLength = min(requested.Length, size-offset)
	}
	if len(content.GetData()) != expectedLength || !bytes.Equal(digest[:], expectedDigest) ||
		len(content.GetDigest()) != len(digest) {
		return nil, fmt.Errorf("%d bytes of %s do not match their size or digest", len(content.GetData()), key)
	}
	verified := storeclient.Object{
		Data: content.GetData(), Digest: segment.Digest(content.GetDigest()), IsSealed: response.IsSealed,
		Epochs: segment.EpochRange{First: segment.Epoch(content.GetFirstEpoch()), Last: segment.Epoch(content.GetLastEpoch())},
	}
	return storeview.NewPartialObject(verified, offset, size), nil
}
