package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/credential/keycheck"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/purge"
)

const keyLogTimeout = 10 * time.Second

// keyUsage describes the audited segments that one segment key seals.
type keyUsage struct {
	ID           string   `json:"id"`
	IsLost       bool     `json:"lost"`
	SegmentCount int64    `json:"segment_count"`
	TitleIDs     []string `json:"titles"`
}

// verifyResult is an audit of the shards and of the segment keys.
type verifyResult struct {
	admin.Audit
	// LostKeyCount segments are sealed with a key that a node's key file declares lost.
	LostKeyCount int64      `json:"lost_key_count"`
	SegmentKeys  []keyUsage `json:"segment_keys"`
}

func auditKeys(
	ctx context.Context, store *admin.Client, selector *storepb.TitleSelector, audit admin.Audit,
) (verifyResult, error) {
	result := verifyResult{Audit: audit, SegmentKeys: []keyUsage{}}
	if len(audit.SealedCounts) == 0 {
		return result, nil
	}
	titles, listErr := store.ListTitles(ctx, selector)
	ctx, cancel := context.WithTimeout(ctx, keyLogTimeout)
	defer cancel()
	isLost, err := keycheck.ReadLostKeys(ctx, store)
	if err := cmp.Or(listErr, err); err != nil {
		return result, fmt.Errorf("check the segment keys: %w", err)
	}
	for _, id := range slices.Sorted(maps.Keys(audit.SealedCounts)) {
		usage := keyUsage{ID: id, IsLost: isLost[id]}
		for _, title := range titles {
			if count := audit.CountSealedSegments(id, title); count > 0 {
				usage.SegmentCount += count
				usage.TitleIDs = append(usage.TitleIDs, purge.FormatTitleID(title))
			}
		}
		if usage.IsLost {
			result.LostKeyCount += usage.SegmentCount
		}
		usage.TitleIDs = slices.Compact(slices.Sorted(slices.Values(usage.TitleIDs)))
		result.SegmentKeys = append(result.SegmentKeys, usage)
	}
	return result, nil
}

func describeKeys(text *report, keys []keyUsage) {
	if len(keys) > 0 {
		text.startTable("SEGMENT KEY", "LOST", "SEGMENTS", "TITLES")
	}
	for _, key := range keys {
		text.addRow(key.ID, key.IsLost, key.SegmentCount, len(key.TitleIDs))
	}
	for _, key := range keys {
		if key.IsLost {
			text.startTable(fmt.Sprintf("These titles play again after `playhead purge --segment-key %s`:", key.ID))
			for _, id := range key.TitleIDs[:min(len(key.TitleIDs), purge.MaxListedTitles)] {
				text.addRow(id)
			}
		}
	}
}
