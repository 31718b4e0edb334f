package cold

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// throttlingStore lists the entries a, b and c, and refuses each call after its first entry.
type throttlingStore struct{ objectstore.Store }

func (throttlingStore) ListDirectory(_ context.Context, _ string, after objectstore.Entry) iter.Seq2[objectstore.Entry, error] {
	return func(yield func(objectstore.Entry, error) bool) {
		var entry objectstore.Entry
		if entry.Name = map[string]string{"": "a", "a": "b", "b": "c"}[after.Name]; entry.Name != "" && yield(entry, nil) {
			yield(objectstore.Entry{}, source.ErrThrottled)
		}
	}
}

func TestThrottledListingResumesAfterItsLastEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var names []string
		for entry, err := range (&Tier{objects: throttlingStore{}}).listDirectory(t.Context(), "store") {
			require.NoError(t, err)
			names = append(names, entry.Name)
		}
		require.Equal(t, []string{"a", "b", "c"}, names)
	})
}
