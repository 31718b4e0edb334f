package keycheck

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// StartupStore lets the checks pass while the store serves only reads, if the node's own key is already recorded.
type StartupStore struct{ *storeclient.Client }

// Get confirms a missing key with a majority of the members while the store cannot commit, and otherwise with a read barrier.
func (s StartupStore) Get(ctx context.Context, key segment.Key) (storeclient.Object, error) {
	_, err := s.Lookup(ctx, key)
	if errors.Is(err, model.ErrNotFound) && s.CheckReadiness() != nil && s.IsMissingOnMajority(ctx, key) {
		return storeclient.Object{}, err
	}
	return s.Client.Get(ctx, key)
}
