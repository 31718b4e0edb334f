package token

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/wait"
)

const (
	revocationInterval = time.Second
	// maxRevocationAge is the time within which a new line applies. A snapshot is older only after a pause or a slow read.
	maxRevocationAge = 2 * revocationInterval
)

// revocationPattern captures the claim, the rest of the line, and that rest without quotes, a final separator or a comment.
// Both are revoked, because a value can contain those characters.
var revocationPattern = regexp.MustCompile(`^(?i)(sub|jti)(?:\s*[:=]\s*|\s+)(["']?(.+?)["']?\s*[,;]?(?:\s+#.*)?)$`)

// revocation is the name and the value of a claim.
type revocation struct{ claim, value string }

// revocationSnapshot has at least the entries that the file had at readAt, unless that read failed.
type revocationSnapshot struct {
	entries map[revocation]bool
	readAt  time.Time
	// superseded is closed when the next read, or followFile, has ended.
	superseded chan struct{}
	// waitOnce limits the delay that a hung file causes to one timeout.
	waitOnce sync.Once
}

// revocationList follows a file with one revocation on each line.
type revocationList struct {
	path     string
	snapshot atomic.Pointer[revocationSnapshot]
	// fault describes why the last read was incomplete, or is empty.
	fault atomic.Value
}

// readEntries also returns the valid lines of a file that has others.
func (l *revocationList) readEntries() (map[revocation]bool, error) {
	file, err := keyfile.Read(l.path)
	entries := map[revocation]bool{}
	for number, line := range file.IterateLines {
		if match := revocationPattern.FindStringSubmatch(line); match != nil {
			claim := strings.ToLower(match[1])
			entries[revocation{claim, match[2]}], entries[revocation{claim, match[3]}] = true, true
		} else if err == nil {
			err = fmt.Errorf(`%s, line %d: expected "sub VALUE" or "jti VALUE"`, l.path, number)
		}
	}
	return entries, err
}

func (l *revocationList) storeSnapshot(entries map[revocation]bool, readAt time.Time) {
	snapshot := &revocationSnapshot{entries: entries, readAt: readAt, superseded: make(chan struct{})}
	if previous := l.snapshot.Swap(snapshot); previous != nil {
		close(previous.superseded)
	}
}

// followFile rereads the file until ctx is done. An entry ends only once two complete reads lack it,
// so a file that is being rewritten, or is damaged, restores no token.
func (l *revocationList) followFile(ctx context.Context, logger *slog.Logger) {
	defer func() { close(l.snapshot.Load().superseded) }()
	for previous := l.snapshot.Load().entries; wait.Sleep(ctx, revocationInterval) == nil; {
		readAt := time.Now()
		current, err := l.readEntries()
		fault := ""
		if err != nil {
			fault = fmt.Sprintf("--revoked-tokens: %v", err)
			maps.Copy(current, l.snapshot.Load().entries)
		}
		if l.fault.Swap(fault) != fault && err != nil {
			logger.Error("--revoked-tokens is incomplete, so its earlier entries stay in use", "error", err)
		}
		union := maps.Clone(previous)
		maps.Copy(union, current)
		l.storeSnapshot(union, readAt)
		previous = current
	}
}

// checkGrant waits for the next read if mayWait and the snapshot is too old: after a pause, requests can run before followFile.
func (l *revocationList) checkGrant(grant Grant, mayWait bool) error {
	snapshot := l.snapshot.Load()
	if snapshot == nil || grant.Subject == "" && grant.ID == "" {
		return nil
	}
	for awaited := (*revocationSnapshot)(nil); mayWait && snapshot != awaited && time.Since(snapshot.readAt) > maxRevocationAge; {
		snapshot.waitOnce.Do(func() {
			select {
			case <-snapshot.superseded:
			case <-time.After(maxRevocationAge):
			}
		})
		awaited, snapshot = snapshot, l.snapshot.Load()
	}
	if snapshot.entries[revocation{"sub", grant.Subject}] || snapshot.entries[revocation{"jti", grant.ID}] {
		return errRevoked
	}
	return nil
}
