package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// RecordWatchedTitles implements storepb.AdminServiceServer.
func (s *server) RecordWatchedTitles(ctx context.Context, _ *storepb.Empty) (*storepb.NodeClock, error) {
	clock := &storepb.NodeClock{UnixTimeUs: time.Now().UnixMicro(), UptimeUs: time.Since(s.startTime).Microseconds()}
	return clock, s.hub.RecordAllTitles(ctx)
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
	_, err := s.proposeIfWritable(ctx, commands...)
	return &storepb.Empty{}, err
}

// WaitReclaimed implements storepb.AdminServiceServer.
func (s *server) WaitReclaimed(ctx context.Context, _ *storepb.Empty) (*storepb.Empty, error) {
	if err := s.waitForBarrier(ctx); err != nil {
		return nil, err
	}
	s.reclaimQueue.AddFiles(s.shards.TakeFilesWithOrphans()...) // Retention must not purge titles to make up for failed uploads.
	return &storepb.Empty{}, s.reclaimQueue.WaitReclaimed(ctx)
}

// ListTitles implements storepb.AdminServiceServer.
func (s *server) ListTitles(selector *storepb.TitleSelector, stream storepb.AdminService_ListTitlesServer) error {
	return s.visitTitles(stream.Context(), selector, func(title index.Title) error {
		usage := &storepb.TitleUsage{Title: title.AppendTo(nil), TitleId: title.ID, WatchedAtUnixS: max(title.WatchedAt.Unix(), 0)}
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

// FindPurgedTitles implements storepb.AdminServiceServer.
func (s *server) FindPurgedTitles(_ context.Context, selector *storepb.TitleSelector) (*storepb.TitleSelector, error) {
	purged := &storepb.TitleSelector{}
	for _, id := range selector.TitleIds {
		if isFound, err := s.index.HasRetiredVersion(segment.HashTitle(id)); err != nil {
			return nil, err
		} else if isFound {
			purged.TitleIds = append(purged.TitleIds, id)
		}
	}
	return purged, nil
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
	if err := s.waitForBarrier(ctx); err != nil && s.consensus.GetStatus().Blocker != replica.MajorityLost {
		return err
	}
	ids := selector.TitleIds
	if len(ids) == 0 {
		ids = []string{""}
	}
	for _, id := range ids {
		err := s.visitVersions(id, func(title index.Title) error {
			if !s.isSelected(title, selector) {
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

func (s *server) isSelected(title index.Title, selector *storepb.TitleSelector) bool {
	isPrefix := func(prefix string) bool { return strings.HasPrefix(title.ID, prefix) }
	switch {
	case len(selector.TitleIdPrefixes) > 0 && title.ID != "" && !slices.ContainsFunc(selector.TitleIdPrefixes, isPrefix):
		return false
	case selector.MinUnwatchedUs == 0:
		return true
	case title.WatchedAt.IsZero():
		s.hub.MarkWatched(title.TitleVersion) // The age of a title with an unknown watch time counts from now.
		return false
	default:
		// Watch times are rounded down to whole seconds.
		return title.WatchedAt.Add(time.Second).UnixMicro() <= selector.WatchedBeforeUnixUs
	}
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
