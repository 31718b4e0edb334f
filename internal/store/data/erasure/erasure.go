// Package erasure splits objects into Reed-Solomon shards and joins them again.
// With one data shard, every shard is a whole copy.
package erasure

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

type codeShape struct{ dataShardCount, shardCount int }

// encoders maps a codeShape to its reedsolomon.Encoder. The member limit bounds its size.
var encoders sync.Map

// getEncoder panics unless 1 <= dataShardCount <= shardCount <= 256.
func getEncoder(dataShardCount, shardCount int) reedsolomon.Encoder {
	shape := codeShape{dataShardCount, shardCount}
	if encoder, ok := encoders.Load(shape); ok {
		return encoder.(reedsolomon.Encoder)
	}
	encoder, err := reedsolomon.New(dataShardCount, shardCount-dataShardCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(fmt.Sprintf("create a code with %d data shards of %d: %v", dataShardCount, shardCount, err))
	}
	encoders.Store(shape, encoder)
	return encoder
}

// GetShardSize returns the size of each shard of an object of objectSize bytes.
func GetShardSize(objectSize, dataShardCount int) int {
	return (objectSize + dataShardCount - 1) / dataShardCount
}

// Encode returns shardCount shards, any dataShardCount of which determine data.
// data must not be empty. It is not modified, and the shards may alias it.
func Encode(data []byte, dataShardCount, shardCount int) [][]byte {
	if dataShardCount == 1 {
		return slices.Repeat([][]byte{data}, shardCount)
	}
	encoder := getEncoder(dataShardCount, shardCount)
	// Split would write padding and parity into spare capacity.
	shards, err := encoder.Split(slices.Clip(data))
	if err == nil {
		err = encoder.Encode(shards)
	}
	if err != nil {
		panic(fmt.Sprintf("encode %d bytes as %d data shards of %d: %v", len(data), dataShardCount, shardCount, err))
	}
	return shards
}

// Decode reverses Encode. Missing shards are nil, and Decode may fill them in.
func Decode(shards [][]byte, dataShardCount, objectSize int) ([]byte, error) {
	if dataShardCount == 1 {
		if offset := slices.IndexFunc(shards, func(shard []byte) bool { return shard != nil }); offset >= 0 {
			return shards[offset], nil
		}
		return nil, reedsolomon.ErrTooFewShards
	}
	if err := getEncoder(dataShardCount, len(shards)).ReconstructData(shards); err != nil {
		return nil, fmt.Errorf("reconstruct %d data shards: %w", dataShardCount, err)
	}
	return bytes.Join(shards[:dataShardCount], nil)[:objectSize], nil
}
