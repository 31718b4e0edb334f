package cold

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
	"github.com/dimora/playhead/internal/wait"
)

// maxDamagedPacks bounds the memory, and the saved file, to some tens of MB.
const maxDamagedPacks = 100_000

// damageQueue holds one damaged entry of each pack that a read has found damaged, oldest first. The zero value is empty.
type damageQueue struct {
	mutex      sync.Mutex
	entries    []model.Entry
	isQueued   map[model.PackName]bool
	hasChanged bool
}

func (q *damageQueue) addEntry(packed model.Entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isQueued == nil {
		q.isQueued = map[model.PackName]bool{}
	}
	if !q.isQueued[packed.Pack.PackName] && len(q.entries) < maxDamagedPacks {
		q.entries, q.isQueued[packed.Pack.PackName], q.hasChanged = append(q.entries, packed), true, true
	}
}

// getFirstEntry also returns the length of the queue.
func (q *damageQueue) getFirstEntry() (first model.Entry, packCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) > 0 {
		first = q.entries[0]
	}
	return first, len(q.entries)
}

func (q *damageQueue) removeFirstEntry() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.isQueued, q.entries[0].Pack.PackName)
	q.entries, q.hasChanged = q.entries[1:], true
}

// loadEntries adds the entries that saveEntries has written to path.
func (q *damageQueue) loadEntries(path string) error {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for input := codec.NewDecoder(encoded); err == nil && input.Len() > 0; {
		var packed model.Entry
		if packed, err = model.DecodeEntry([]byte(input.ReadString())); err == nil && packed.Pack != nil {
			q.addEntry(packed)
		}
	}
	return err
}

// saveEntries does nothing unless the queue has changed.
func (q *damageQueue) saveEntries(path string) error {
	q.mutex.Lock()
	entries, hasChanged := q.entries, q.hasChanged
	q.hasChanged = false
	q.mutex.Unlock()
	if !hasChanged {
		return nil
	}
	var encoded []byte
	for _, packed := range entries {
		encoded = codec.AppendString(encoded, string(packed.AppendTo(nil)))
	}
	err := renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(filepath.Dir(path)))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasChanged = q.hasChanged || err != nil
	return err
}

// describeDamage returns the advice for the first damaged pack, or "".
func (t *Tier) describeDamage() string {
	packed, packCount := t.damage.getFirstEntry()
	if packCount == 0 {
		return ""
	}
	command := "playhead purge --unreadable"
	if title, _ := t.index.GetTitle(packed.Key.Title); title.ID != "" {
		command += " --ids -- " + title.ID // Without a title, the command reads the whole tier.
	}
	advice := fmt.Sprintf("%s is missing or damaged in the cold tier: restore it, or run `%s`",
		t.formatPackName(packed.Pack.PackName), command)
	if packCount > 1 {
		advice += fmt.Sprintf(" (the first of up to %d packs)", packCount)
	}
	return advice
}

// runDamageChecks saves the damaged packs, and removes the first one once it is restored or purged.
func (t *Tier) runDamageChecks(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, checkInterval) == nil
		// An index that is catching up may lack a pack.
		for ctx.Err() == nil && t.Consensus.GetStatus().Reason == "" && t.isFirstDamageResolved(ctx) {
			t.damage.removeFirstEntry()
		}
		if err := t.damage.saveEntries(t.DamagedPacksPath); err != nil {
			t.Logger.Warn("could not save the list of damaged packs", "error", err)
		}
	}
}

func (t *Tier) isFirstDamageResolved(ctx context.Context) bool {
	packed, packCount := t.damage.getFirstEntry()
	current, _ := t.index.Lookup(packed.Key) // It can name a list, or after a restore another pack.
	if packCount == 0 || current.Pack == nil {
		return packCount > 0
	}
	_, _, err := t.ReadObject(ctx, current, true)
	return err == nil
}
