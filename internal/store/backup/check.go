package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/cold"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/wait"
)

// coldTierRetryTimeout lets restarted nodes compare their locations of the cold tier.
const coldTierRetryTimeout = 30 * time.Second

// formatTitleNames returns the sorted and quoted IDs of titles, each once.
func formatTitleNames(titles []*storepb.TitleUsage) []string {
	names := map[string]bool{}
	for _, title := range titles {
		if title.TitleId != "" {
			names[strconv.Quote(title.TitleId)] = true
		} else {
			version, _ := segment.DecodeTitleVersion(title.Title) // A node has encoded it.
			names[fmt.Sprintf("%s (no recorded ID)", version)] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// openTemporaryIndex returns an empty index in os.TempDir.
func openTemporaryIndex() (_ *index.Index, remove func(), _ error) {
	directory, err := os.MkdirTemp("", "playhead-backup-")
	if err != nil {
		return nil, nil, err
	}
	opened, err := index.Open(index.Config{Config: database.Config{
		FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler), OnDamage: func(error) {},
	}})
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(directory))
	}
	return opened, func() { _, _ = opened.Close(), os.RemoveAll(directory) }, nil
}

// Check verifies all parts, and returns the names of the titles that lack a pack at the location coldTier.
func (b *Backup) Check(ctx context.Context, coldTier string, onProgress func(string)) (incompleteTitles []string, _ error) {
	if b.PackedCount == 0 {
		return nil, b.VisitRecords(ctx, onProgress, func(*storepb.BackupRecord) error { return nil })
	} else if coldTier == "" {
		return nil, fmt.Errorf("%d segments of the backup are only in the cold tier: add the store's --cold-tier", b.PackedCount)
	}
	backupIndex, removeIndex, err := openTemporaryIndex()
	if err != nil {
		return nil, err
	}
	defer removeIndex()
	writer, err := backupIndex.NewSnapshotWriter(1, nil)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	err = b.VisitRecords(ctx, onProgress, func(record *storepb.BackupRecord) error {
		if record.FileName == "" {
			return nil
		}
		return writer.AppendChunk(index.File{Name: record.FileName, Size: record.FileSize}, record.Data)
	})
	if err != nil {
		return nil, err
	} else if err := writer.Install(); err != nil {
		return nil, err
	}
	onProgress("listing the cold tier")
	incomplete, err := cold.FindIncompleteTitlesAt(ctx, coldTier, backupIndex)
	if err != nil {
		return nil, fmt.Errorf("--cold-tier %s: %w", coldTier, err)
	}
	titles := make([]*storepb.TitleUsage, len(incomplete))
	for offset, title := range incomplete {
		titles[offset] = &storepb.TitleUsage{Title: title.AppendTo(nil), TitleId: title.ID}
	}
	return formatTitleNames(titles), nil
}

// CheckRestoredPacks returns the names of the titles that lack a pack in the cold tier of the restored store.
// A node lists the tier, because the command may have no access to it, and a copy of the store has another one.
func (b *Backup) CheckRestoredPacks(ctx context.Context, store *admin.Client, onProgress func(string)) ([]string, error) {
	if b.PackedCount == 0 {
		return nil, nil
	}
	onProgress("listing the cold tier")
	for deadline, backoff := time.Now().Add(coldTierRetryTimeout), wait.NewBackoff(pollInterval, time.Second); ; {
		titles, err := store.ListIncompleteTitles(ctx)
		if err == nil || time.Now().After(deadline) || backoff.Sleep(ctx) != nil {
			return formatTitleNames(titles), err
		}
		onProgress(fmt.Sprint("waiting to list the cold tier: ", err))
	}
}
