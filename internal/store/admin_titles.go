package store

import (
	"cmp"
	"bytes"
	"context"
	"fmt"
	"maps"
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
func (s *server) WaitReclaimed(ctx context.Context, _ *storepb.WaitReclaimedRequest) (*storepb.WaitReclaimedResponse, error) {
	if err := s.waitForBarrier(ctx); err != nil {
		return nil, err
	}
	s.reclaimQueue.AddFiles(s.shards.TakeFilesWithOrphans()...) // Retention must not purge titles to make up for failed uploads.
	return &storepb.WaitReclaimedResponse{}, cmp.Or(s.reclaimQueue.WaitReclaimed(ctx), s.coldTier.WaitUntilPurged(ctx))
}

// ListTitles implements storepb.AdminServiceServer.
func (s *server) ListTitles(selector *storepb.TitleSelector, stream storepb.AdminService_ListTitlesServer) error {
	return s.visitTitles(stream.Context(), selector, func(title index.Title) error {
		usage := &storepb.TitleUsage{Title: title.AppendTo(nil), TitleId: title.ID, WatchedAtUnixS: max(title.WatchedAt.Unix(), 0)}
		var lastPack *model.Pack
		err := s.visitEntries(title.TitleVersion, func(entry model.Entry) error {
			if usage.EntryCount++; entry.Pack == nil {
				shardSize := erasure.GetShardSize(entry.Size, int(entry.Placement.DataShardCount))
				usage.ShardBytes += int64(len(entry.Placement.Holders) * shardSize)
			} else if entry.Pack != lastPack {
				usage.PackBytes, lastPack = usage.PackBytes+int64(entry.Pack.Size), entry.Pack
			}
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
		return s.visitEntries(title.TitleVersion, func(entry model.Entry) (err error) {
			if entry.Pack != nil && selector.NeedsCompleteEntries {
				if entry, err = s.coldTier.CompleteEntry(stream.Context(), entry); err != nil {
					return fmt.Errorf("read from the cold tier: %w", err)
				}
			}
			return stream.Send(&storepb.EncodedEntry{Entry: entry.AppendTo(nil)})
		})
	})
}

func (s *server) visitTitles(ctx context.Context, selector *storepb.TitleSelector, visit func(index.Title) error) error {
	var unapplied unappliedTitles
	err := s.waitForBarrier(ctx)
	if err != nil && s.consensus.GetStatus().Blocker == replica.MajorityLost {
		unapplied, err = s.findUnappliedTitles(ctx)
	}
	if err != nil {
		return err
	}
	ids := selector.TitleIds
	if len(ids) == 0 {
		ids = []string{""}
	}
	for _, id := range ids {
		err := s.visitVersions(id, unapplied, func(title index.Title) error {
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
	case len(selector.Title) > 0 && !bytes.Equal(selector.Title, title.AppendTo(nil)):
		return false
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

// unappliedTitles describes the log entries that the index lacks after the loss of a majority. They may have been
// committed and reported ready, because a node learns and syncs the commit index later than an entry.
type unappliedTitles struct {
	published map[segment.TitleVersion]bool
	ids       map[segment.TitleVersion]string
}

func (s *server) findUnappliedTitles(ctx context.Context) (unappliedTitles, error) {
	titles := unappliedTitles{published: map[segment.TitleVersion]bool{}, ids: map[segment.TitleVersion]string{}}
	commands, err := s.consensus.ListUnappliedCommands(ctx)
	for _, command := range commands {
		switch command := command.(type) {
		case index.Commit:
			titles.published[command.Key.Title] = true
		case index.TouchTitle:
			titles.ids[command.Title] = cmp.Or(command.TitleID, titles.ids[command.Title])
		}
	}
	return titles, err
}

// visitVersions visits the versions of the title id, or of all titles if id is empty.
func (s *server) visitVersions(id string, unapplied unappliedTitles, visit func(index.Title) error) error {
	var first segment.TitleVersion
	if id != "" {
		first.TitleHash = segment.HashTitle(id)
	}
	unvisited := maps.Clone(unapplied.published)
	visitVersion := func(title index.Title) error {
		delete(unvisited, title.TitleVersion)
		if title.ID = cmp.Or(title.ID, unapplied.ids[title.TitleVersion], id); id != "" && title.ID != id {
			return nil // Two IDs have the same hash.
		}
		return visit(title)
	}
	for title, err := range s.index.ScanTitles(first) {
		if err != nil {
			return err
		} else if id != "" && title.TitleHash != first.TitleHash {
			break
		}
		if err := visitVersion(title); err != nil {
			return err
		}
	}
	for version := range unvisited {
		if id != "" && version.TitleHash != first.TitleHash {
			continue
		}
		if err := visitVersion(index.Title{TitleVersion: version}); err != nil {
			return err
		}
	}
	return nil
}

// visitEntries visits each entry of title once, even during a move. Packed entries come last.
func (s *server) visitEntries(title segment.TitleVersion, visit func(model.Entry) error) error {
	visited := map[segment.Key]bool{}
	for entry, err := range s.index.ScanTitleEntries(title) {
		if err == nil {
			visited[entry.Key], err = true, visit(entry)
		}
		if err != nil {
			return err
		}
	}
	records, err := s.index.ListPacks(title)
	for _, record := range records {
		for _, key := range record.ListKeys() {
			if err == nil && !visited[key] {
				err = visit(record.NewEntry(key))
			}
		}
	}
	return err
}
