package keycheck

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// StartupStore lets the checks pass while the store serves only reads, if the node's own key is already recorded.
// A record that they then miss is equivalent to one that is appended after the start.
type StartupStore struct{ *storeclient.Client }

// Get confirms a missing key with a read barrier only if the store can commit.
func (s StartupStore) Get(ctx context.Context, key segment.Key) (storeclient.Object, error) {
	if _, err := s.Lookup(ctx, key); err != nil && (!errors.Is(err, model.ErrNotFound) || s.CheckReadiness() != nil) {
		return storeclient.Object{}, err
	}
	return s.Client.Get(ctx, key)
}
