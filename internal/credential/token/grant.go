package token

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/dimora/playhead/internal/segment"
)

// allDirectories is the name that stands for the whole source. An empty name does not, because a template can produce one.
const allDirectories = "*"

// Grant is the access that a token gives.
type Grant struct {
	// TitleID is the title that a playback token covers.
	TitleID string
	// Directories covers the titles at any depth below them, and their lists.
	Directories Directories
	// IsOperator grants every title, the title list and the operator endpoints.
	IsOperator bool
	// Subject optionally identifies the viewer, and ID the token.
	Subject, ID string
	ExpiresAt   time.Time
}

// AllowsTitle reports whether the grant covers the playlists, segments and demand of titleID.
func (g Grant) AllowsTitle(titleID string) bool {
	return g.IsOperator || titleID != "" && g.TitleID == titleID || g.Directories.ContainsTitle(titleID)
}

// Directories is a set of directories of the source. The zero value is empty.
type Directories struct {
	names []string
	// idPrefixes holds the start of the IDs of the titles below each directory.
	idPrefixes []string
}

// ParseDirectories accepts paths within the source, with or without slashes at their ends, and "*" for all.
func ParseDirectories(names []string) (Directories, error) {
	parsed := Directories{names: names}
	for _, name := range names {
		path := strings.Trim(strings.TrimPrefix(name, "./"), "/")
		if _, err := segment.DecodeTitleID(segment.EncodeTitleID(path)); err != nil {
			return Directories{}, fmt.Errorf("directory %d of %d is not a path within the source, or %q for all",
				slices.Index(names, name)+1, len(names), allDirectories)
		} else if name == allDirectories {
			parsed.idPrefixes = append(parsed.idPrefixes, "")
			continue
		}
		// macOS stores accents decomposed, and keyboards compose them.
		for _, form := range slices.Compact([]string{norm.NFC.String(path), path, norm.NFD.String(path)}) {
			parsed.idPrefixes = append(parsed.idPrefixes, segment.EncodeTitleID(form+"/"))
		}
	}
	return parsed, nil
}

// ContainsTitle reports whether titleID names a path below one of the directories.
func (d Directories) ContainsTitle(titleID string) bool {
	const parentElement = "~2F..~2F"
	return slices.ContainsFunc(d.idPrefixes, func(prefix string) bool { return strings.HasPrefix(titleID, prefix) }) &&
		!strings.Contains(titleID, parentElement)
}

// ContainsDirectory reports whether the directory at path is one of the directories, or below one.
func (d Directories) ContainsDirectory(path string) bool {
	return d.ContainsTitle(segment.EncodeTitleID(strings.Trim(path, "/") + "/"))
}

// IsEmpty reports whether the set has no directory.
func (d Directories) IsEmpty() bool { return len(d.names) == 0 }

// String returns text that differs for each list of directories.
func (d Directories) String() string { return strings.Join(d.names, "\x00") }
