package storeclient

import (
	"context"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
)

// RetireVersion deletes the entries of title for good. The nodes erase their bytes in the background.
func (c *Client) RetireVersion(ctx context.Context, title segment.TitleVersion) error {
	return c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		_, err := admin.RetireTitles(ctx, &storepb.RetireTitlesRequest{Titles: [][]byte{title.AppendTo(nil)}})
		return err
	})
}
