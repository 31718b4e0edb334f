package purge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dimora/playhead/api/storepb"
)

// MaxListedTitles bounds the titles that one message names.
const MaxListedTitles = 100

// FormatTitleID returns the ID of usage, or its hash if the store has recorded none.
func FormatTitleID(usage *storepb.TitleUsage) string {
	return cmp.Or(usage.TitleId, fmt.Sprintf("(hash %.8x)", usage.Title))
}

// FormatTitleList returns the distinct IDs of up to MaxListedTitles of titles, as text.
func FormatTitleList(titles []*storepb.TitleUsage) string {
	var ids []string
	for _, title := range titles {
		ids = append(ids, FormatTitleID(title))
	}
	if ids = slices.Compact(slices.Sorted(slices.Values(ids))); len(ids) > MaxListedTitles {
		return fmt.Sprintf("%s and %d more", strings.Join(ids[:MaxListedTitles], ", "), len(ids)-MaxListedTitles)
	}
	return strings.Join(ids, ", ")
}
