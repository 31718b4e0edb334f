package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
)

func FuzzBatchCodec(f *testing.F) {
	f.Add([]byte("shard"), uint8(3))
	f.Add([]byte("\x00\x00\x00\x02\x0a\x00\xff\xff\xff\xff"), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, truncatedCount uint8) {
		decodeBatch := func(encoded []byte) (*storepb.RequestBatch, error) {
			batch := &storepb.RequestBatch{}
			return batch, batchCodec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, batch)
		}
		require.NotPanics(t, func() { _, _ = decodeBatch(data) })

		expected := &storepb.RequestBatch{Requests: []*storepb.Request{{Id: 1, Data: data}, {Id: 2}, {Data: []byte{3}}}}
		buffers, err := batchCodec{}.Marshal(proto.Clone(expected))
		require.NoError(t, err)
		encoded := buffers.Materialize()
		decoded, err := decodeBatch(encoded)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, decoded))
		_, err = decodeBatch(encoded[:max(len(encoded)-1-int(truncatedCount), 0)])
		require.Error(t, err)
	})
}
