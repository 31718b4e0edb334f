package objectstore

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/mounts"
)

const (
	// guardTick is the unit of all times of a callGuard. It counts ticks, so that a pause of the process is no timeout.
	guardTick = 50 * time.Millisecond
	// After stallTicks, other calls for the same path wait instead of blocking more threads, and its directories are probed.
	stallTicks = 20
	// A probe that takes probeTimeoutTicks shows a hung file system. A listing fails within the 8 s of a held request.
	probeTimeoutTicks, listTimeoutTicks, readTimeoutTicks = 60, 120, 200
	// linkTimeoutTicks lets a listing continue after a link to a hung file.
	linkTimeoutTicks = 90
	// readBytesPerTick extends the timeout of a read by 1 s for each 1.25 MiB.
	readBytesPerTick = 64 << 10
)

var errHung = errors.New("the file system does not answer")

// callGuard runs file system calls, which nothing can cancel, on their own goroutines. A caller returns when its
// context ends or its call times out. While that call blocks, later ones for the same file or file system fail at once.
// A call first looks up its path element by element, so a blocked thread counts against the mount that blocks it.
type callGuard struct {
	// resolvePath is mounts.Table.ResolveName for the name of an object.
	resolvePath func(name string, visit func(mounts.Position) error) (mounts.Resolution, error)
	// probeDirectory makes a call that the file system of the directory cannot answer from a cache.
	probeDirectory func(absolutePath string)
	probes         singleflight.Group

	mutex   sync.Mutex
	permits threadPermits
	// stalls holds, for a callStep, one of the calls that have lasted stallTicks and are at it.
	stalls map[callStep]*guardedCall
}

// stepKind tells what is unavailable while a step blocks: its path for stepOperation, and otherwise all below it too.
type stepKind int

const (
	stepOperation stepKind = iota
	stepLookup
	stepProbe
)

// callStep is what a call does at one time. A lazy unmount leaves it blocked, but gives its path another Position.
type callStep struct {
	mounts.Position
	kind stepKind
}

// guardedCall is protected by callGuard.mutex.
type guardedCall struct {
	done chan struct{}
	// step is zero unless the call holds a permit.
	step                     callStep
	isAbandoned, hasTimedOut bool
}

// stepFunc waits until the call may perform a step.
type stepFunc func(callStep) error

func newCallGuard() *callGuard {
	return &callGuard{stalls: map[callStep]*guardedCall{}, permits: threadPermits{groups: map[permitKey]*permitGroup{}}}
}

// runGuarded returns the results of call, which can outlive it and so must share no memory with the caller.
// With a nil guard, it waits for call without a limit.
func runGuarded[Result any](
	ctx context.Context, guard *callGuard, name string, timeoutTicks int, call func() (Result, error),
) (Result, error) {
	if guard == nil {
		return call()
	}
	var result, zero Result
	var callErr error
	err := guard.runCall(ctx, timeoutTicks, func(enterStep stepFunc) error {
		resolution, err := guard.resolvePath(name, func(position mounts.Position) error {
			return enterStep(callStep{position, stepLookup})
		})
		if err == nil {
			err = enterStep(callStep{resolution.Position, stepOperation})
		}
		if err == nil {
			result, callErr = call()
		}
		return err
	})
	if errors.Is(err, errHung) {
		return zero, problem.Errorf(problem.SourceUnavailable, "read %q: %w", path.Clean(name), err)
	} else if err != nil {
		return zero, err
	}
	source.ReportAnswer(ctx)
	return result, callErr
}

func (g *callGuard) runCall(ctx context.Context, timeoutTicks int, runSteps func(stepFunc) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	current := &guardedCall{done: make(chan struct{})}
	watchdog := time.AfterFunc(stallTicks*guardTick, func() { g.watchCall(current, timeoutTicks) })
	var err error
	go func() {
		defer close(current.done)
		defer watchdog.Stop()
		err = runSteps(func(step callStep) error { return g.enterStep(current, step) })
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.leaveStepLocked(current)
	}()
	ticker := time.NewTicker(guardTick)
	defer ticker.Stop()
	for {
		select {
		case <-current.done:
			return err
		case <-ctx.Done():
		case <-ticker.C:
		}
		if err := g.abandonIfEnded(ctx, current); err != nil {
			return err
		}
	}
}

// abandonIfEnded returns the cause for which the caller stops waiting for current, or nil.
func (g *callGuard) abandonIfEnded(ctx context.Context, current *guardedCall) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err := ctx.Err()
	if _, hasTimedOut := g.findStallLocked(current.step); err == nil && (hasTimedOut || current.hasTimedOut) {
		err = errHung
	}
	current.isAbandoned = err != nil
	return err
}

func (g *callGuard) enterStep(current *guardedCall, step callStep) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.leaveStepLocked(current); ; g.mutex.Lock() {
		isStalled, hasTimedOut := g.findStallLocked(step)
		if hasTimedOut || current.isAbandoned || current.hasTimedOut {
			return errHung
		}
		var released <-chan struct{}
		if !isStalled {
			var err error
			if released, err = g.permits.acquirePermit(step); err != nil {
				return err
			} else if released == nil {
				current.step = step
				return nil
			}
		}
		g.mutex.Unlock()
		select {
		case <-released:
		case <-time.After(guardTick):
		}
	}
}

func (g *callGuard) leaveStepLocked(current *guardedCall) {
	if current.step == (callStep{}) {
		return
	}
	if g.stalls[current.step] == current {
		delete(g.stalls, current.step)
	}
	g.permits.releasePermit(current.step)
	current.step = callStep{}
}

// watchCall follows a call that has lasted stallTicks. It keeps the step at which the call blocks in g.stalls.
func (g *callGuard) watchCall(current *guardedCall, timeoutTicks int) {
	var previous, probed callStep
	for tickCount := stallTicks; tickCount <= timeoutTicks; tickCount++ {
		g.mutex.Lock()
		step := current.step
		current.hasTimedOut = tickCount == timeoutTicks
		isBlocked := step != (callStep{}) && (step == previous || tickCount == stallTicks)
		if isBlocked && (current.hasTimedOut || g.stalls[step] == nil) {
			g.stalls[step] = current
		}
		g.mutex.Unlock()
		if previous = step; isBlocked && step != probed && step.kind != stepProbe {
			probed = step
			go g.probeDirectories(step.Position)
		}
		select {
		case <-current.done:
			return
		case <-time.After(guardTick):
		}
	}
}

// probeDirectories leaves a blocked probe on the highest directory of the mount of blocked that does not answer.
func (g *callGuard) probeDirectories(blocked mounts.Position) {
	for _, directory := range slices.Backward(listAncestors(blocked)) {
		if directory == blocked && blocked.Path != blocked.MountPoint {
			return
		}
		_, err, _ := g.probes.Do(directory.Path, func() (any, error) {
			return nil, g.runCall(context.Background(), probeTimeoutTicks, func(enterStep stepFunc) error {
				err := enterStep(callStep{directory, stepProbe})
				if err == nil {
					g.probeDirectory(directory.Path)
				}
				return err
			})
		})
		if err != nil {
			return
		}
	}
}

// listAncestors returns position and the directories above it, up to its mount point.
func listAncestors(position mounts.Position) []mounts.Position {
	ancestors := []mounts.Position{position}
	for len(position.Path) > len(position.MountPoint) {
		position.Path = path.Dir(position.Path)
		ancestors = append(ancestors, position)
	}
	return ancestors
}

// findStallLocked looks at the calls for step, and at the probes of its path and of the directories above it.
func (g *callGuard) findStallLocked(step callStep) (isStalled, hasTimedOut bool) {
	if len(g.stalls) == 0 {
		return false, false
	}
	related := []callStep{step}
	for _, ancestor := range listAncestors(step.Position) {
		related = append(related, callStep{ancestor, stepProbe})
	}
	for _, candidate := range related {
		if stalled := g.stalls[candidate]; stalled != nil {
			isStalled, hasTimedOut = true, hasTimedOut || stalled.hasTimedOut
		}
	}
	return isStalled, hasTimedOut
}
