package erasure

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAnyDataShardCountOfTheShardsDecode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.IntRange(1, 15).Draw(t, "shardCount")
		dataShardCount := rapid.IntRange(1, shardCount).Draw(t, "dataShardCount")
		buffer := rapid.SliceOfN(rapid.Byte(), 1, 500).Draw(t, "buffer")
		original := bytes.Clone(buffer)
		data := buffer[:rapid.IntRange(1, len(buffer)).Draw(t, "size")]

		shards := Encode(data, dataShardCount, shardCount)
		require.Equal(t, original, buffer)
		require.Len(t, shards[0], GetShardSize(len(data), dataShardCount))
		require.Equal(t, Encode(data, dataShardCount, 15)[:shardCount], shards, "a shard must not depend on shardCount")

		survivors := rapid.SliceOfNDistinct(rapid.IntRange(0, shardCount-1), dataShardCount, dataShardCount, rapid.ID).
			Draw(t, "survivors")
		remaining := make([][]byte, shardCount)
		for _, shard := range survivors {
			_, err := Decode(remaining, dataShardCount, len(data))
			require.Error(t, err)
			remaining[shard] = shards[shard]
		}
		decoded, err := Decode(remaining, dataShardCount, len(data))
		require.NoError(t, err)
		require.Equal(t, data, decoded)
	})
}
