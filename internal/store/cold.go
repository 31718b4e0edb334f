package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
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
	if err != nil {
		return s.newEntryResponse(entry, err)
	}
	entry.Epochs.Last = packed.Epochs.Last // The index of this node may no longer have the pack.
	return &storepb.Response{Entry: entry.AppendTo(nil), Data: data}
}

func (s *server) findColdObject(name string) *storepb.Response {
	if isFound, err := s.coldTier.FindObject(s.requestContext, name); err != nil {
		return s.newUnavailableFailure(err)
	} else if !isFound {
		return &storepb.Response{Code: storepb.Code_NOT_FOUND}
	}
	return &storepb.Response{}
}

// ListColdVersions implements storepb.AdminServiceServer.
func (s *server) ListColdVersions(selector *storepb.TitleSelector, stream storepb.AdminService_ListColdVersionsServer) error {
	if err := s.requireQuorum(stream.Context()); err != nil {
		return err
	}
	sendVersions := func(versions []cold.StoredVersion, err error) error {
		if err != nil {
			return markUnavailable(fmt.Errorf("list the cold tier: %w", err))
		}
		for _, version := range versions {
			usage := &storepb.TitleUsage{Title: version.AppendTo(nil), TitleId: version.TitleID, PackBytes: version.PackBytes}
			if err := stream.Send(usage); err != nil {
				return err
			}
		}
		return nil
	}
	for _, id := range selector.TitleIds {
		if err := sendVersions(s.coldTier.ListVersions(stream.Context(), id)); err != nil {
			return err
		}
	}
	if len(selector.TitleIdPrefixes) == 0 {
		return nil
	}
	return sendVersions(s.coldTier.ScanVersions(stream.Context(), func(id string) bool {
		return hasAnyPrefix(id, selector.TitleIdPrefixes)
	}))
}

// DeleteColdVersions implements storepb.AdminServiceServer.
func (s *server) DeleteColdVersions(ctx context.Context, request *storepb.RetireTitlesRequest) (*storepb.Empty, error) {
	for _, encoded := range request.Titles {
		title, err := segment.DecodeTitleVersion(encoded)
		if err != nil {
			return nil, err
		}
		if err := s.coldTier.DeletePurgedVersion(ctx, title); err != nil {
			return nil, markUnavailable(err)
		}
	}
	return &storepb.Empty{}, nil
}
