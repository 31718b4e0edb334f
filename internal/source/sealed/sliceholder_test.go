package sealed

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// partlyHungStore ends a ReadRange of the titles "hung*" only with its context.
type partlyHungStore struct {
	objectstore.Store
	hungReads chan struct{}
}

func (s partlyHungStore) ReadRange(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	if !strings.HasPrefix(object.Name, "hung") {
		return s.Store.ReadRange(ctx, object, buffer, offset)
	}
	s.hungReads <- struct{}{}
	<-ctx.Done()
	return ctx.Err()
}

func TestHungReadsThatHoldAllMemoryDelayNoOtherTitle(t *testing.T) {
	parsed, err := parseManifest([]byte(gcmManifest))
	require.NoError(t, err)
	const hungTitleCount, sliceBytes = 4, 16 << 20
	store := partlyHungStore{createStore(t), make(chan struct{})}
	holder := NewSliceHolder(store, nil, nil, 4*hungTitleCount*sliceBytes)
	for index := range hungTitleCount {
		hung := *parsed.Chunks[0]
		hung.Name, hung.Size = fmt.Sprintf("hung%d/0", index), sliceBytes
		go func() {
			slice := chunkSlice{&hung, source.Range{End: sliceBytes}}
			_, _ = holder.readSlice(t.Context(), SliceID{}, slice, readOptions{ShouldKeep: true})
		}()
		<-store.hungReads
	}
	result := make(chan error, 1)
	go func() {
		slice := chunkSlice{parsed.Chunks[0], source.Range{End: parsed.Chunks[0].Size}}
		_, err := holder.getDigests(t.Context(), Identity{}, slice, readOptions{ShouldKeep: true})
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
		knownbug.Expect(t, nil)
	case <-time.After(3 * time.Second):
		knownbug.Expect(t, errors.New("the read of an intact title waits for the hung reads"))
	}
}
