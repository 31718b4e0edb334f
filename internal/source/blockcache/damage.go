package blockcache

import (
	"context"

	"github.com/dimora/playhead/internal/bufferpool"
)

// readBlock loads only the block that holds offset, without the cache, after a load of several has failed.
func readBlock(ctx context.Context, content Content, buffer []byte, offset int64) (int, error) {
	block := content.LocateExtent(offset).LocatePiece(offset, BlockBytes)
	data, err := content.LoadBlocks(ctx, block)
	if err != nil {
		return 0, err
	}
	defer bufferpool.Put(data)
	return copy(buffer, data[offset-block.Start:]), nil
}
