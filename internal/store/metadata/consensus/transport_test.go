package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/wait"
)

func TestBatchHoldsOneChunkAtMost(t *testing.T) {
	s := &sender{wakeup: wait.NewSignal()}
	chunk := &consensuspb.Message_SnapshotChunk{SnapshotChunk: &consensuspb.SnapshotChunk{Data: make([]byte, chunkBytes)}}
	for range 3 {
		s.enqueue(&consensuspb.Message{From: 1})
		s.enqueue(&consensuspb.Message{Body: chunk})
	}
	s.enqueue(&consensuspb.Message{From: 1})
	var lengths []int
	for s.wakeup.Notify(); len(s.wakeup) > 0; {
		<-s.wakeup
		lengths = append(lengths, len(s.dequeueBatch().GetMessages()))
	}
	require.Equal(t, []int{2, 2, 2, 1}, lengths)
	require.Zero(t, s.queuedBytes)
}
