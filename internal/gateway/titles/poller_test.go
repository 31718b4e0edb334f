package titles

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPollerBoundsTheBytesOfTitleIDs(t *testing.T) {
	polled, prefix := newPoller[int](t.Context(), nil), strings.Repeat("a", 3000)
	for number := range 30_000 {
		polled.getLatest(prefix + strconv.Itoa(number))
	}
	polled.states.CleanUp()
	require.Less(t, polled.states.EstimatedSize()*len(prefix), 32<<20)
}
