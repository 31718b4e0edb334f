package token

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/wait"
)

const revocationInterval = 2 * time.Second

// revocationPattern captures the claim, the rest of the line, and that rest without quotes, a final separator or a comment.
// Both are revoked, because a value can contain those characters.
var revocationPattern = regexp.MustCompile(`^(?i)(sub|jti)(?:\s*[:=]\s*|\s+)(["']?(.+?)["']?\s*[,;]?(?:\s+#.*)?)$`)

// revocation is the name and the value of a claim.
type revocation struct{ claim, value string }

// revocationList follows a file with one revocation on each line.
type revocationList struct {
	path    string
	entries atomic.Pointer[map[revocation]bool]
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

// followFile rereads the file until ctx is done. An entry ends only once two complete reads lack it,
// so a file that is being rewritten, or is damaged, restores no token.
func (l *revocationList) followFile(ctx context.Context, logger *slog.Logger) {
	for previous := *l.entries.Load(); wait.Sleep(ctx, revocationInterval) == nil; {
		current, err := l.readEntries()
		fault := ""
		if err != nil {
			fault = fmt.Sprintf("--revoked-tokens: %v", err)
			maps.Copy(current, *l.entries.Load())
		}
		if l.fault.Swap(fault) != fault && err != nil {
			logger.Error("--revoked-tokens is incomplete, so its earlier entries stay in use", "error", err)
		}
		union := maps.Clone(previous)
		maps.Copy(union, current)
		l.entries.Store(&union)
		previous = current
	}
}

func (l *revocationList) checkGrant(grant Grant) error {
	if entries := l.entries.Load(); entries != nil &&
		(grant.Subject != "" && (*entries)[revocation{"sub", grant.Subject}] ||
			grant.ID != "" && (*entries)[revocation{"jti", grant.ID}]) {
		return errRevoked
	}
	return nil
}
