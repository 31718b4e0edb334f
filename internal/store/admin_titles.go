package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/wait"
)

// RecordWatchedTitles implements storepb.AdminServiceServer.
func (s *server) RecordWatchedTitles(ctx context.Context, period *storepb.WatchPeriod) (*storepb.NodeClock, error) {
	callTime := time.Now()
	if err := s.requireQuorum(ctx); err != nil {
		return nil, err
	}
	// The barrier of requireQuorum has applied every removal, and its duration does not count.
	state := s.index.GetState()
	uptime := s.watchPeriod.updateLength(state.RemovedNodes) - time.Since(callTime)
	now := s.readWatchClock()
	periodStart := s.clockSteps.findPeriodStart(now, time.Duration(period.LengthUs)*time.Microsecond+time.Since(callTime))
	epochStartUs := s.epochStart.observeEpoch(state.Epochs.GetLatest(), now)
	clock := &storepb.NodeClock{
		PeriodStartUnixUs: periodStart.UnixMicro(), UptimeUs: max(uptime.Microseconds(), 0),
		HasRecentEpoch: epochStartUs != 0 && epochStartUs >= periodStart.UnixMicro(),
	}
	return clock, markUnavailable(s.hub.RecordAllTitles(ctx))
}

// markUnavailable gives err the code on which an admin client turns to another node. It returns nil for nil.
func markUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Unavailable, err.Error())
}

// requireQuorum is waitForBarrier for an admin request.
func (s *server) requireQuorum(ctx context.Context) error {
	return markUnavailable(s.waitForBarrier(ctx))
}

// proposeForAdmin is proposeIfWritable for an admin request. A node that cannot reach the leader fails instead of waiting.
func (s *server) proposeForAdmin(ctx context.Context, commands ...index.Command) ([]index.Result, error) {
	if err := s.requireQuorum(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	results, err := s.proposeIfWritable(ctx, commands...)
	return results, markUnavailable(err)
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
	_, err := s.proposeForAdmin(ctx, commands...)
	return &storepb.Empty{}, err
}

// WaitReclaimed implements storepb.AdminServiceServer. It ends at the removal of this node, which then frees nothing more.
func (s *server) WaitReclaimed(
	ctx context.Context, request *storepb.WaitReclaimedRequest,
) (_ *storepb.WaitReclaimedResponse, err error) {
	if err := s.requireQuorum(ctx); err != nil {
		return nil, err
	}
	isRemoved := func() bool { return s.index.GetState().RemovedNodes.Contains(s.config.ID) }
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if cancel(); err != nil && isRemoved() {
			err = markUnavailable(errors.New("the node was removed from the store"))
		}
	}()
	go func() {
		defer cancel()
		_ = wait.NewBackoff(stateRefreshInterval, stateRefreshInterval).Retry(ctx, isRemoved) // It fails only after the call has ended.
	}()
	var erasures errgroup.Group
	if request.ErasesValues {
		erasures.Go(func() error { return s.eraseRetiredValues(ctx, request.ErasesLog) })
	}
	// Retention must not purge titles to make up for space that a compaction frees. A takedown does not wait for one.
	if err := errors.Join(s.reclaimer.WaitReclaimed(ctx, !request.ErasesValues), erasures.Wait()); err != nil {
		return nil, err
	}
	response := &storepb.WaitReclaimedResponse{
		ShardBytes: s.measureUsedBytes(), SettledNodeBytes: computeSettledBytes(s.index.GetUsage(), s.getSettledPolicy()),
	}
	return response, s.coldTier.WaitUntilPurged(ctx)
}

// ListTitles implements storepb.AdminServiceServer.
func (s *server) ListTitles(selector *storepb.TitleSelector, stream storepb.AdminService_ListTitlesServer) error {
	policy := s.getSettledPolicy()
	sendTitle := func(title index.Title, isIncluded func(isReplaced bool) bool) error {
		totals, err := s.index.GetTotals(title.TitleVersion)
		latest := title.WatchedAt
		if err == nil && totals.HasSiblings {
			latest, err = s.index.FindLatestWatchTime(title.TitleHash)
		}
		if !totals.HasMedia && !totals.IsSuperseded {
			title.WatchedAt = latest // It may supply the subtitles of another version, whose viewers can turn them on at any time.
		}
		isReplaced := totals.IsSuperseded || latest.Sub(title.WatchedAt).Microseconds() > selector.MinUnwatchedUs
		if err != nil || !s.isSelected(title, selector) || !isIncluded(isReplaced) {
			return err
		}
		return stream.Send(describeTitle(title, totals, policy))
	}
	if selector.ListsReplacedFirst {
		sendReplaced := func(title index.Title) error {
			return sendTitle(title, func(isReplaced bool) bool { return isReplaced })
		}
		if err := s.requireQuorum(stream.Context()); err != nil {
			return err
		} else if err := s.visitUnwatchedTitles(index.OrderReplaceable, selector, sendReplaced); err != nil {
			return err
		}
	}
	return s.visitTitles(stream.Context(), selector, func(title index.Title) error {
		return sendTitle(title, func(isReplaced bool) bool { return !isReplaced || !selector.ListsReplacedFirst })
	})
}

func describeTitle(title index.Title, totals index.Totals, policy placement.Policy) *storepb.TitleUsage {
	usage := &storepb.TitleUsage{
		Title: title.AppendTo(nil), TitleId: title.ID, WatchedAtUnixS: max(title.WatchedAt.Unix(), 0),
		EntryCount: totals.PackedCount, PackBytes: totals.PackBytes, IsSuperseded: totals.IsSuperseded,
		SettledNodeBytes: computeSettledBytes(totals.Usage, policy),
	}
	for group := range totals.Usage.ListGroups() {
		usage.EntryCount += group.Count
		usage.ShardBytes += int64(policy.Active.Len()) * group.GetValueBytes()
		if group.DataShardCount > 0 {
			usage.ShardBytes += group.Count * int64(group.Nodes.Len()*erasure.GetShardSize(group.Size, group.DataShardCount))
		}
	}
	return usage
}

// visitUnwatchedTitles visits the title versions of order through the cutoff of selector, the longest unwatched first.
func (s *server) visitUnwatchedTitles(order index.Order, selector *storepb.TitleSelector, visit func(index.Title) error) error {
	for title, err := range s.index.ScanOrder(order, index.Title{}) {
		if err != nil || title.WatchedAt.UnixMicro() > selector.WatchedBeforeUnixUs {
			return err
		} else if err := visit(title); err != nil {
			return err
		}
	}
	return nil
}

// FindPurgedTitles implements storepb.AdminServiceServer.
func (s *server) FindPurgedTitles(ctx context.Context, selector *storepb.TitleSelector) (*storepb.TitleSelector, error) {
	if err := s.requireQuorum(ctx); err != nil && s.consensus.GetStatus().Blocker != replica.MajorityLost {
		return nil, err
	}
	purged := &storepb.TitleSelector{}
	for _, id := range selector.TitleIds {
		if isFound, err := s.index.HasRetiredVersion(segment.HashTitle(id)); err != nil {
			return nil, err
		} else if isFound {
			purged.TitleIds = append(purged.TitleIds, id)
		}
	}
	if len(selector.TitleIdPrefixes) == 0 {
		return purged, nil
	}
	for id, err := range s.index.ScanRetiredIDs() {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		} else if hasAnyPrefix(id, selector.TitleIdPrefixes) {
			purged.TitleIds = append(purged.TitleIds, id)
		}
	}
	purged.TitleIds = slices.Compact(purged.TitleIds)
	return purged, nil
}

func hasAnyPrefix(id string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(id, prefix) })
}

// ListEntries implements storepb.AdminServiceServer.
func (s *server) ListEntries(selector *storepb.TitleSelector, stream storepb.AdminService_ListEntriesServer) error {
	return s.visitTitles(stream.Context(), selector, func(title index.Title) error {
		return s.visitEntries(title.TitleVersion, func(entry model.Entry) (err error) {
			if entry.Pack != nil && selector.NeedsCompleteEntries {
				if entry, err = s.coldTier.CompleteEntry(stream.Context(), entry); err != nil {
					return markUnavailable(fmt.Errorf("read from the cold tier: %w", err))
				}
			}
			return stream.Send(&storepb.EncodedEntry{Entry: entry.AppendTo(nil)})
		})
	})
}

func (s *server) visitTitles(ctx context.Context, selector *storepb.TitleSelector, visit func(index.Title) error) error {
	var unapplied unappliedTitles
	var err error
	if !selector.AcceptsStale || !s.consensus.GetStatus().CanRead {
		err = s.requireQuorum(ctx)
	}
	if err != nil && s.consensus.GetStatus().Blocker == replica.MajorityLost {
		unapplied, err = s.findUnappliedTitles(ctx)
	}
	if err != nil {
		return err
	}
	visitSelected := func(title index.Title) (err error) {
		if title.ID == "" && len(selector.TitleIdPrefixes) > 0 {
			title.ID, _, err = s.index.FindTitleID(title.TitleVersion)
		}
		if err != nil || !s.isSelected(title, selector) {
			return cmp.Or(err, ctx.Err())
		}
		return visit(title)
	}
	if len(selector.Title) > 0 {
		return s.visitVersion(selector.Title, visitSelected)
	}
	ids := selector.TitleIds
	if len(ids) == 0 && selector.MinUnwatchedUs > 0 {
		return s.visitUnwatchedTitles(index.OrderStored, selector, visitSelected)
	} else if len(ids) == 0 {
		ids = []string{""}
	}
	for _, id := range ids {
		if err := s.visitVersions(id, unapplied, visitSelected); err != nil {
			return err
		}
	}
	return nil
}

// visitVersion visits the title version with the given encoding, unless it is retired.
func (s *server) visitVersion(encoded []byte, visit func(index.Title) error) error {
	version, err := segment.DecodeTitleVersion(encoded)
	if err != nil {
		return err
	}
	if _, err := s.index.Lookup(segment.Key{Title: version}); errors.Is(err, model.ErrRetired) {
		return nil
	}
	title, err := s.index.GetTitle(version)
	if err != nil {
		return err
	}
	return visit(title)
}

func (s *server) isSelected(title index.Title, selector *storepb.TitleSelector) bool {
	switch {
	case len(selector.TitleIdPrefixes) > 0 && title.ID != "" && !hasAnyPrefix(title.ID, selector.TitleIdPrefixes):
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
