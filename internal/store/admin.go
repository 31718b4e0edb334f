package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// AddMember implements storepb.AdminServiceServer.
func (s *server) AddMember(ctx context.Context, request *storepb.AddMemberRequest) (*storepb.Empty, error) {
	id, err := convertNodeID(request.Id)
	if err != nil {
		return nil, err
	}
	return &storepb.Empty{}, s.consensus.AddMember(ctx, id, request.Address)
}

// DeclareLost implements storepb.AdminServiceServer.
func (s *server) DeclareLost(ctx context.Context, request *storepb.DeclareLostRequest) (*storepb.Empty, error) {
	id, err := convertNodeID(request.Id)
	if err != nil {
		return nil, err
	}
	return &storepb.Empty{}, s.consensus.DeclareLost(ctx, id)
}

func convertNodeID(id uint32) (model.NodeID, error) {
	if id < 1 || id > model.MaxNodeCount {
		return 0, fmt.Errorf("node ID is %d, expected 1 to %d", id, model.MaxNodeCount)
	}
	return model.NodeID(id), nil
}

// RecordWatchedTitles implements storepb.AdminServiceServer.
func (s *server) RecordWatchedTitles(ctx context.Context, _ *storepb.Empty) (*storepb.Empty, error) {
	s.waitingPurgeCount.Add(1)
	defer s.waitingPurgeCount.Add(-1)
	_, err := s.recordWatchedTitles(ctx, true)
	return &storepb.Empty{}, err
}

// RetireTitles implements storepb.AdminServiceServer.
func (s *server) RetireTitles(ctx context.Context, request *storepb.RetireTitlesRequest) (*storepb.Empty, error) {
	if len(request.Titles) > storepb.MaxRetiredTitles {
		return nil, fmt.Errorf("the request has %d titles, expected at most %d", len(request.Titles), storepb.MaxRetiredTitles)
	}
	commands := make([]index.Command, len(request.Titles))
	for offset, encoded := range request.Titles {
		title, err := segment.DecodeTitleVersion(encoded)
		if err != nil {
			return nil, err
		}
		commands[offset] = index.RetireTitle{Title: title}
	}
	_, err := s.consensus.Propose(ctx, commands...)
	return &storepb.Empty{}, err
}

// WaitReclaimed implements storepb.AdminServiceServer.
func (s *server) WaitReclaimed(ctx context.Context, _ *storepb.Empty) (*storepb.Empty, error) {
	if err := s.waitForBarrier(ctx); err != nil {
		return nil, err
	}
	return &storepb.Empty{}, s.reclaimQueue.WaitReclaimed(ctx)
}

// ListTitles implements storepb.AdminServiceServer.
func (s *server) ListTitles(selector *storepb.TitleSelector, stream storepb.AdminService_ListTitlesServer) error {
	return s.visitTitles(stream.Context(), selector, func(title index.Title) error {
		usage := &storepb.TitleUsage{Title: title.AppendTo(nil), TitleId: title.ID}
		err := s.visitEntries(title.TitleVersion, func(entry model.Entry) error {
			usage.EntryCount++
			usage.ShardBytes += int64(len(entry.Placement.Holders) * erasure.GetShardSize(entry.Size, int(entry.Placement.DataShardCount)))
			return nil
		})
		if err != nil {
			return err
		}
		return stream.Send(usage)
	})
}

// ListEntries implements storepb.AdminServiceServer.
func (s *server) ListEntries(selector *storepb.TitleSelector, stream storepb.AdminService_ListEntriesServer) error {
	return s.visitTitles(stream.Context(), selector, func(title index.Title) error {
		return s.visitEntries(title.TitleVersion, func(entry model.Entry) error {
			return stream.Send(&storepb.EncodedEntry{Entry: entry.AppendTo(nil)})
		})
	})
}

func (s *server) visitTitles(ctx context.Context, selector *storepb.TitleSelector, visit func(index.Title) error) error {
	// Watch times are rounded down to whole seconds.
	cutoff := time.Now().Add(-time.Duration(selector.MinUnwatchedUs)*time.Microsecond - time.Second)
	if err := s.waitForBarrier(ctx); err != nil {
		return err
	}
	ids := selector.TitleIds
	if len(ids) == 0 {
		ids = []string{""}
	}
	for _, id := range ids {
		err := s.visitVersions(id, func(title index.Title) error {
			if selector.MinUnwatchedUs > 0 && title.WatchedAt.After(cutoff) {
				return ctx.Err()
			}
			return visit(title)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitVersions visits the versions of the title id, or of all titles if id is empty.
func (s *server) visitVersions(id string, visit func(index.Title) error) error {
	var first segment.TitleVersion
	if id != "" {
		first.TitleHash = segment.HashTitle(id)
	}
	for title, err := range s.index.ScanTitles(first) {
		if err != nil || (id != "" && title.TitleHash != first.TitleHash) {
			return err
		}
		title.ID = cmp.Or(id, title.ID)
		if err := visit(title); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) visitEntries(title segment.TitleVersion, visit func(model.Entry) error) error {
	for entry, err := range s.index.ScanEntries(segment.Key{Title: title}) {
		if err != nil || entry.Key.Title != title {
			return err
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}
