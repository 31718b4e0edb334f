package sealed

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// memorySliceCount is the number of slices that fit into SliceHolder.loadingBytes, without its reserve.
const memorySliceCount = 4

func TestReserveRemainsBesideAFullSetOfSliceReads(t *testing.T) {
	require.NoError(t, readBesideHungTitles(t, memorySliceCount, time.Minute))
}

func TestHungReadsThatHoldAllMemoryDelayNoOtherTitle(t *testing.T) {
	require.NoError(t, readBesideHungTitles(t, memorySliceCount+1, 3*time.Second))
	require.NoError(t, readBesideHungTitles(t, memorySliceCount+2, 3*time.Second), "a hung title waits too")
}

// readBesideHungTitles fails if the read of an intact title exceeds timeout, while one slice of each hung title is loading.
func readBesideHungTitles(t *testing.T, hungTitleCount int, timeout time.Duration) error {
	parsed, err := parseManifest([]byte(gcmManifest))
	require.NoError(t, err)
	const sliceBytes = 16 << 20
	store := partlyHungStore{createStore(t), make(chan struct{})}
	holder := NewSliceHolder(store, nil, nil, 4*memorySliceCount*sliceBytes)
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
		return nil
	case <-time.After(timeout):
		return errors.New("the read of an intact title waits for the hung reads")
	}
}
