package token

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/wait"
)

const (
	revocationInterval = time.Second
	// maxRevocationAge is the time within which a new line applies. A snapshot is older only after a pause or a slow read.
	maxRevocationAge = 2 * revocationInterval
	// revocationReadTimeout is the time after which a read counts as hung.
	revocationReadTimeout = 5 * time.Second
)

// quotes includes those that word processors insert.
const quotes = `"'“”„‘’‚«»`

const quotedValue = `[` + quotes + `].*?[` + quotes + `]`

// revocationPattern captures the claim, the rest of the line, its opening quote, and that rest without quotes, a final separator
// or a comment. Both are revoked, because a value can contain those characters.
var revocationPattern = regexp.MustCompile(
	`^(?i)(sub|jti)(?:\s*[:=]\s*|\s+)(([` + quotes + `]?)(.+?)[` + quotes + `]?\s*[,;]?(?:\s+#.*)?)$`)

// appendedEntry captures an entry at the end of a line.
const appendedEntry = `((?:sub|jti)[:=]?\s+(?:` + quotedValue + `|\S+)(?:\s+#.*)?)$`

// joinedLinesPattern captures the two parts of "sub adasub bob", which an append to a file without a final newline gives.
// Each can have a quoted value and a comment.
var joinedLinesPattern = regexp.MustCompile(
	`^(?i)(\w+[\s:=]+(?:` + quotedValue + `|[^\s` + quotes + `])(?:.*?\S)??)` + appendedEntry)

// joinedCommentPattern captures the entry of "# former staffsub bob". It matches neither "# sub bob" nor "#sub bob".
var joinedCommentPattern = regexp.MustCompile(`^(?i)#.*?[^\s#]` + appendedEntry)

var valueSeparatorPattern = regexp.MustCompile(`[,;]?\s+`)

// revocation is the name and the value of a claim.
type revocation struct{ claim, value string }

// revocationSnapshot has at least the entries that the file had at readAt, unless that read failed.
type revocationSnapshot struct {
	entries map[revocation]bool
	readAt  time.Time
	// superseded is closed when the next read, or followFile, has ended.
	superseded chan struct{}
	// getWaitEnd limits the delay that a hung file causes to one timeout, which starts at the first call.
	getWaitEnd func() time.Time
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
	addEntries := func(line string) error {
		readings, err := parseRevocation(line)
		for _, reading := range readings {
			// macOS stores accents decomposed, and keyboards compose them.
			for _, form := range []string{reading.value, norm.NFC.String(reading.value), norm.NFD.String(reading.value)} {
				entries[revocation{reading.claim, form}] = form != ""
			}
		}
		return err
	}
	for comment := range file.IterateComments {
		if joined := joinedCommentPattern.FindStringSubmatch(comment); joined != nil {
			_ = addEntries(joined[1]) // A comment is never an invalid line.
		}
	}
	for number, line := range file.IterateLines {
		if lineErr := addEntries(line); err == nil && lineErr != nil {
			err = fmt.Errorf("%s, line %d: %w", l.path, number, lineErr)
		}
	}
	return entries, err
}

// parseRevocation returns everything that line can mean.
func parseRevocation(line string) (readings []revocation, err error) {
	match := revocationPattern.FindStringSubmatch(line)
	if match == nil {
		return nil, errors.New(`expected "sub VALUE" or "jti VALUE"`)
	}
	claim, rest, isQuoted, value := strings.ToLower(match[1]), match[2], match[3] != "", match[4]
	values := []string{rest, value}
	if !isQuoted { // "ada bob" can be one value or a list.
		values = append(values, valueSeparatorPattern.Split(value, -1)...)
	}
	for _, value := range values {
		readings = append(readings, revocation{claim, value})
	}
	if joined := joinedLinesPattern.FindStringSubmatch(line); joined != nil {
		for _, part := range joined[1:] {
			partReadings, _ := parseRevocation(part) // The whole line is valid.
			readings = append(readings, partReadings...)
		}
	}
	if strings.ContainsRune(value, utf8.RuneError) {
		err = errors.New("the value is not UTF-8, so no token has it: save the file as UTF-8")
	}
	return readings, err
}

// revocationRead is the result of a readEntries that began at startedAt.
type revocationRead struct {
	entries   map[revocation]bool
	startedAt time.Time
	err       error
}

// readUntilAnswered abandons a read that hangs, because the path may lead to another mount by then. Each such read keeps
// a thread, so the timeout doubles.
func (l *revocationList) readUntilAnswered(ctx context.Context) (revocationRead, error) {
	for timeout := revocationReadTimeout; ; timeout *= 2 {
		reads, startedAt := make(chan revocationRead, 1), time.Now()
		go func() {
			entries, err := l.readEntries()
			reads <- revocationRead{entries, startedAt, err}
		}()
		select {
		case read := <-reads:
			return read, nil
		case <-ctx.Done():
			return revocationRead{}, ctx.Err()
		case <-time.After(timeout):
		}
	}
}

func (l *revocationList) storeSnapshot(entries map[revocation]bool, readAt time.Time) {
	snapshot := &revocationSnapshot{
		entries: entries, readAt: readAt, superseded: make(chan struct{}),
		getWaitEnd: sync.OnceValue(func() time.Time { return time.Now().Add(maxRevocationAge) }),
	}
	if previous := l.snapshot.Swap(snapshot); previous != nil {
		close(previous.superseded)
	}
}

// followFile rereads the file until ctx is done. An entry ends only once two complete reads lack it,
// so a file that is being rewritten, or is damaged, restores no token.
func (l *revocationList) followFile(ctx context.Context, logger *slog.Logger) {
	defer func() { close(l.snapshot.Load().superseded) }()
	for previous := l.snapshot.Load().entries; wait.Sleep(ctx, revocationInterval) == nil; {
		read, err := l.readUntilAnswered(ctx)
		if err != nil {
			return
		}
		current, err, fault := read.entries, read.err, ""
		if err != nil {
			fault = fmt.Sprintf("--revoked-tokens: %v", err)
			maps.Copy(current, l.snapshot.Load().entries)
		}
		if l.fault.Swap(fault) != fault && err != nil {
			logger.Error("--revoked-tokens is incomplete, so its earlier entries stay in use", "error", err)
		}
		union := maps.Clone(previous)
		maps.Copy(union, current)
		l.storeSnapshot(union, read.startedAt)
		previous = current
	}
}

// describeFault returns "" unless a revocation may be missing.
func (l *revocationList) describeFault() string {
	if snapshot := l.snapshot.Load(); snapshot != nil && time.Since(snapshot.readAt) > revocationInterval+revocationReadTimeout {
		return fmt.Sprintf("--revoked-tokens: read %s: no answer within %s", l.path, revocationReadTimeout)
	}
	fault, _ := l.fault.Load().(string)
	return fault
}

// checkGrant waits for the next read if the snapshot is too old, unless deadline is zero: after a pause, requests can run
// before followFile.
func (l *revocationList) checkGrant(grant Grant, deadline time.Time) error {
	snapshot := l.snapshot.Load()
	if snapshot == nil || grant.Subject == "" && grant.ID == "" {
		return nil
	}
	var awaited *revocationSnapshot
	for !deadline.IsZero() && snapshot != awaited && time.Since(snapshot.readAt) > maxRevocationAge {
		if err := awaitRefresh(snapshot.superseded, snapshot.getWaitEnd(), deadline); err != nil {
			return err
		}
		awaited, snapshot = snapshot, l.snapshot.Load()
	}
	if snapshot.entries[revocation{"sub", grant.Subject}] || snapshot.entries[revocation{"jti", grant.ID}] {
		return errRevoked
	}
	return nil
}
