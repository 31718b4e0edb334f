package store

import (
	"errors"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/cold"
	"github.com/dimora/playhead/internal/store/model"
)

// readPackedObject needs no consensus state: a pack is immutable, and the request holds the digest of its table.
func (s *server) readPackedObject(request *storepb.Request) *storepb.Response {
	packed, err := model.DecodeEntry(request.PackedEntry)
	if err != nil || packed.Pack == nil {
		return storepb.NewFailure(storepb.Code_INVALID, "packed_entry is malformed or has no pack")
	}
	entry, data, err := s.coldTier.ReadObject(s.requestContext, packed, request.Priority == storepb.Priority_REPAIR)
	if errors.Is(err, cold.ErrDamaged) {
		return storepb.NewFailure(storepb.Code_NOT_FOUND, "store node %d: %v", s.config.ID, err)
	}
	response := s.newEntryResponse(entry, err)
	response.Data = data
	return response
}
