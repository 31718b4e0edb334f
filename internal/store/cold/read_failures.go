package cold

import (
	"fmt"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/store/model"
)

// Status reports minReadFailureCount failed reads of packs, each within readFailureLifetime of the previous one.
const (
	minReadFailureCount = 2
	readFailureLifetime = 15 * time.Second
)

// failedReads counts the reads of packs that fail while the marker is reachable.
type failedReads struct {
	mutex     sync.Mutex
	count     int
	lastPack  model.PackName
	lastError error
	lastTime  time.Time
}

func (f *failedReads) recordFailure(pack model.PackName, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.lastTime) > readFailureLifetime {
		f.count = 0
	}
	f.count, f.lastPack, f.lastError, f.lastTime = f.count+1, pack, err, time.Now()
}

// recordSuccess ignores other packs than the last that failed, because a fault can affect only some.
func (f *failedReads) recordSuccess(pack model.PackName) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if pack == f.lastPack {
		f.count = 0
	}
}

func (f *failedReads) clearFailures() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.count = 0
}

func (f *failedReads) getError() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.count < minReadFailureCount || time.Since(f.lastTime) > readFailureLifetime {
		return nil
	}
	return fmt.Errorf("reads of packs fail: %w", f.lastError)
}
