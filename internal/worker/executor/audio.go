package executor

import (
	"context"

	"github.com/dimora/playhead/internal/segment"
)

// audioCopier publishes Task.AudioSegments, each while the video encode reads the same source bytes.
type audioCopier struct {
	segments segment.Range
	indexes  chan uint32
	ended    chan struct{}
}

// startAudioCopier returns the copier of a task. The caller must call waitForCopies before it closes task.file.
func (e *Executor) startAudioCopier(ctx context.Context, task Task, name string) *audioCopier {
	copier := &audioCopier{
		segments: task.AudioSegments, indexes: make(chan uint32, task.Segments.Len()+1), ended: make(chan struct{}),
	}
	// The scheduler learns of these segments from the store, and claims those that stay missing. That claim reports the error.
	task.Track, task.monitor, task.Suspension, task.OnHeld = task.AudioTrack, nil, nil, nil
	task.OnEncoded, task.OnPublished = func(uint32, []byte) {}, func(uint32, error) {}
	go func() {
		defer close(copier.ended)
		for index := range copier.indexes {
			task.Segments = segment.Range{Start: index, End: index + 1}
			job, err := e.buildJob(ctx, task, name)
			if err != nil || e.config.Encoder.Encode(ctx, job, e.newPublisher(ctx, task)) != nil {
				return
			}
		}
	}()
	return copier
}

// copySegment is called when the encode of the video segment at index starts.
func (c *audioCopier) copySegment(index uint32) {
	if c.segments.Contains(index) {
		c.indexes <- index
	}
}

func (c *audioCopier) waitForCopies() {
	close(c.indexes)
	<-c.ended
}
