package executor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// While remuxes are in progress, a pass sleeps passIdleRatio times as long as it has worked, up to maxPassPause at a time.
	passIdleRatio, maxPassPause = 3, 200 * time.Millisecond
	// pacedBytes is the amount that a pass reads between two such pauses.
	pacedBytes = 4 << 20
)

// pacedFile is the source of an index pass. All its reads yield to playback, including those that follow the sequential one.
type pacedFile struct {
	source.File
	executor   *Executor
	suspension *encoder.Suspension
	// readBytes counts from the latest call of yieldToPlayback.
	readBytes atomic.Int64

	mutex     sync.Mutex
	resumedAt time.Time
}

func (f *pacedFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	yield := f.suspension.WaitUntilResumed
	if f.readBytes.Add(int64(len(buffer))) >= pacedBytes {
		yield = f.yieldToPlayback
	}
	if err := yield(ctx); err != nil {
		return 0, err
	}
	return f.File.ReadAt(ctx, buffer, offset)
}

// yieldToPlayback blocks while other work needs the core. So do the reads of other goroutines, since readBytes stays high.
func (f *pacedFile) yieldToPlayback(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.executor.remuxCount.Load() > 0 { // They take no slot, and so cannot preempt the pass.
		_ = wait.Sleep(ctx, min(passIdleRatio*time.Since(f.resumedAt), maxPassPause))
	}
	err := f.suspension.WaitUntilResumed(ctx)
	f.resumedAt = time.Now()
	f.readBytes.Store(0)
	return err
}
