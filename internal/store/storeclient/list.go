package storeclient

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

// ListEntries returns the entries of all versions of a title that were committed before the call.
// It does not need the cold tier, so packed entries are incomplete.
// Viewers wait for it, so it fails at once if no node can commit.
func (c *Client) ListEntries(ctx context.Context, titleID string) ([]model.Entry, error) {
	if _, err := c.pool.WaitForMembers(ctx); err != nil {
		return nil, err
	}
	if err := c.CheckReadiness(); err != nil && transport.GetBlocker(err) != storepb.Blocker_MAJORITY_LOST {
		return nil, err
	}
	return c.collectEntries(ctx, &storepb.TitleSelector{TitleIds: []string{titleID}})
}

// ListAppliedEntries is ListEntries for a store that serves reads and cannot commit. It returns
// the union of what a majority of the members have applied, which can lack the latest commits.
func (c *Client) ListAppliedEntries(ctx context.Context, titleID string) ([]model.Entry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type listing struct {
		entries []model.Entry
		err     error
	}
	members, selector := c.pool.GetMembers(), &storepb.TitleSelector{TitleIds: []string{titleID}, AcceptsStale: true}
	listings := make(chan listing, len(members))
	for _, member := range members {
		go func() {
			var result listing
			callMember := func(_ context.Context, call func(storepb.AdminServiceClient) error) error {
				return c.pool.CallNode(member, call)
			}
			addEntry := func(entry model.Entry) { result.entries = append(result.entries, entry) }
			result.err = c.visitEntriesWith(ctx, callMember, selector, addEntry)
			listings <- result
		}()
	}
	entryByKey, answerCount := map[segment.Key]model.Entry{}, 0
	for range members {
		result := <-listings
		if result.err != nil {
			continue
		}
		for _, entry := range result.entries {
			entryByKey[entry.Key] = entry
		}
		if answerCount++; 2*answerCount > len(members) {
			return slices.Collect(maps.Values(entryByKey)), nil
		}
	}
	return nil, fmt.Errorf("%w: %d of %d nodes list the title", ErrUnavailable, answerCount, len(members))
}

// ListCompleteEntries is ListEntries for one version, with all fields of packed entries.
// The error is problem.Busy, because it is no fault of the caller.
func (c *Client) ListCompleteEntries(ctx context.Context, titleID string, version segment.TitleVersion) ([]model.Entry, error) {
	// The nodes would be retried for so long that a worker whose publish waits for the list stops taking claims.
	isTierDown := c.HasColdTier() && c.pool.GetColdTierNodes().Reachable == 0
	entries, err := c.collectEntries(ctx,
		&storepb.TitleSelector{TitleIds: []string{titleID}, Title: version.AppendTo(nil), NeedsCompleteEntries: !isTierDown})
	isPacked := func(entry model.Entry) bool { return entry.Pack != nil }
	if isTierDown && slices.ContainsFunc(entries, isPacked) {
		return nil, problem.Errorf(problem.Busy, "the cold tier is unavailable")
	} else if err != nil {
		// Viewers see the returned text, and the nodes' messages name locations.
		c.config.Logger.WarnContext(ctx, "cannot list the entries of a title", "title", titleID, "error", err)
		return nil, problem.Errorf(problem.Busy, "%w, or cannot read its cold tier", ErrUnavailable)
	}
	return entries, nil
}

func (c *Client) collectEntries(ctx context.Context, selector *storepb.TitleSelector) (entries []model.Entry, err error) {
	err = c.visitEntriesWith(ctx, c.pool.CallResponsiveNode, selector, func(entry model.Entry) { entries = append(entries, entry) })
	return entries, err
}

// VisitEntries passes to visit, once, each selected entry that was committed before the call.
func (c *Client) VisitEntries(ctx context.Context, selector *storepb.TitleSelector, visit func(model.Entry)) error {
	return c.visitEntriesWith(ctx, c.pool.CallWritableNode, selector, visit)
}

func (c *Client) visitEntriesWith(
	ctx context.Context, callNode func(context.Context, func(storepb.AdminServiceClient) error) error,
	selector *storepb.TitleSelector, visit func(model.Entry),
) error {
	// After a failover, the next node repeats the stream. The entries of one title version are consecutive in it.
	isComplete, visitedKeys := map[segment.TitleVersion]bool{}, map[segment.TitleVersion]map[segment.Key]bool{}
	return callNode(ctx, func(admin storepb.AdminServiceClient) error {
		stream, err := admin.ListEntries(ctx, selector)
		if err != nil {
			return err
		}
		var current segment.TitleVersion
		return transport.ReceiveAll(stream, func(encoded *storepb.EncodedEntry) error {
			entry, err := model.DecodeEntry(encoded.Entry)
			if entry.Key.Title != current {
				delete(visitedKeys, current)
				isComplete[current], current = true, entry.Key.Title
			}
			if err != nil || isComplete[current] || visitedKeys[current][entry.Key] {
				return err
			}
			if visitedKeys[current] == nil {
				visitedKeys[current] = map[segment.Key]bool{}
			}
			visitedKeys[current][entry.Key] = true
			visit(entry)
			return nil
		})
	})
}
