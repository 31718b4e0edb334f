package objectstore

import (
	"context"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/problem"
)

const (
	// guardTick is the unit of all times of a callGuard. It counts ticks, so that a pause of the process is no timeout.
	guardTick = 50 * time.Millisecond
	// After stallTicks, other calls for the same name wait instead of blocking more threads, and its directories are probed.
	stallTicks = 20
	// A probe that takes probeTimeoutTicks shows a hung file system. A listing fails within the 8 s of a held request.
	probeTimeoutTicks, listTimeoutTicks, readTimeoutTicks = 60, 120, 200
	// readBytesPerTick extends the timeout of a read by 1 s for each 1.25 MiB.
	readBytesPerTick = 64 << 10
	// maxGuardedCalls bounds the threads that file systems can block. The Go runtime aborts at 10,000.
	maxGuardedCalls = 2048
)

// callGuard runs file system calls, which nothing can cancel, on their own goroutines. A caller returns when its
// context ends or its call times out. While that call blocks, later ones for the same file or file system fail at once.
type callGuard struct {
	// probeDirectory makes a call that the file system of the directory cannot answer from a cache.
	probeDirectory func(name string)
	// readMounts returns a text that changes with each mount and unmount.
	readMounts func() string

	threads chan struct{}
	// stalls maps a callScope to one of its *guardedCall that has lasted stallTicks.
	stalls       sync.Map
	probes       singleflight.Group
	mountUpdates rate.Sometimes
	mounts       atomic.Pointer[string]
}

// callScope is what a blocked call shows to be unavailable: one name or, for a probe, everything below it too.
type callScope struct {
	name   string
	isTree bool
}

type guardedCall struct {
	scope         callScope
	done          chan struct{}
	mountsAtStart *string
	hasTimedOut   atomic.Bool
}

func newCallGuard(probeDirectory func(name string)) *callGuard {
	return &callGuard{
		probeDirectory: probeDirectory, readMounts: readMountTable,
		threads: make(chan struct{}, maxGuardedCalls), mountUpdates: rate.Sometimes{Interval: time.Second},
	}
}

func readMountTable() string {
	text, _ := os.ReadFile("/proc/self/mountinfo")
	return string(text)
}

// runGuarded returns the results of call, which can outlive it and so must share no memory with the caller.
func runGuarded[Result any](
	ctx context.Context, guard *callGuard, name string, timeoutTicks int, call func() (Result, error),
) (Result, error) {
	var result, zero Result
	var callErr error
	if err := guard.runCall(ctx, callScope{name: path.Clean(name)}, timeoutTicks, func() { result, callErr = call() }); err != nil {
		return zero, err
	}
	return result, callErr
}

func (g *callGuard) runCall(ctx context.Context, scope callScope, timeoutTicks int, call func()) error {
	if err := g.acquireThread(ctx, scope, timeoutTicks); err != nil {
		return err
	}
	current := &guardedCall{scope: scope, done: make(chan struct{}), mountsAtStart: g.loadMounts()}
	watchdog := time.AfterFunc(stallTicks*guardTick, func() { g.watchCall(current, timeoutTicks) })
	go func() {
		defer func() { <-g.threads }()
		defer close(current.done)
		defer watchdog.Stop()
		call()
	}()
	ticker := time.NewTicker(guardTick)
	defer ticker.Stop()
	for {
		select {
		case <-current.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if _, hasTimedOut := g.findStall(scope); hasTimedOut || current.hasTimedOut.Load() {
			return newTimeoutError(scope)
		}
	}
}

func newTimeoutError(scope callScope) error {
	return problem.Errorf(problem.SourceUnavailable, "read %q: the file system does not answer", scope.name)
}

func (g *callGuard) acquireThread(ctx context.Context, scope callScope, timeoutTicks int) error {
	for range timeoutTicks {
		threads := g.threads
		if isStalled, hasTimedOut := g.findStall(scope); hasTimedOut {
			break
		} else if isStalled {
			threads = nil
		}
		select {
		case threads <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(guardTick):
		}
	}
	return newTimeoutError(scope)
}

// watchCall keeps a call that has lasted stallTicks in g.stalls until it ends.
func (g *callGuard) watchCall(current *guardedCall, timeoutTicks int) {
	defer g.stalls.CompareAndDelete(current.scope, current)
	if !current.scope.isTree {
		go g.probeDirectories(current.scope.name)
	}
	for range timeoutTicks - stallTicks {
		g.stalls.LoadOrStore(current.scope, current)
		select {
		case <-current.done:
			return
		case <-time.After(guardTick):
		}
	}
	current.hasTimedOut.Store(true)
	g.stalls.Store(current.scope, current)
	<-current.done
}

// probeDirectories leaves a blocked probe on the highest directory above name that does not answer.
func (g *callGuard) probeDirectories(name string) {
	elements := strings.Split(name, "/")
	for count := range elements {
		scope := callScope{name: path.Clean(path.Join(elements[:count]...)), isTree: true}
		_, err, _ := g.probes.Do(scope.name, func() (any, error) {
			return nil, g.runCall(context.Background(), scope, probeTimeoutTicks, func() { g.probeDirectory(scope.name) })
		})
		if err != nil {
			return
		}
	}
}

// findStall looks at the calls for scope, and at the probes of its name and of the directories above it.
func (g *callGuard) findStall(scope callScope) (isStalled, hasTimedOut bool) {
	for {
		if value, isStored := g.stalls.Load(scope); isStored {
			switch stalled := value.(*guardedCall); {
			case *stalled.mountsAtStart != *g.loadMounts() && len(g.threads) < maxGuardedCalls/2:
				g.stalls.CompareAndDelete(scope, value) // After a lazy unmount the call never ends, but new ones succeed.
			case stalled.hasTimedOut.Load():
				return true, true
			default:
				isStalled = true
			}
		}
		if !scope.isTree {
			scope.isTree = true
		} else if child := scope.name; child == path.Dir(child) {
			return isStalled, false
		} else {
			scope.name = path.Dir(child)
		}
	}
}

func (g *callGuard) loadMounts() *string {
	g.mountUpdates.Do(func() { g.mounts.Store(new(g.readMounts())) })
	return g.mounts.Load()
}
