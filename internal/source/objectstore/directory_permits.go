package objectstore

import (
	"path"
	"time"
)

const (
	// maxGuardedCalls bounds the threads that file systems can block. The Go runtime aborts at 10,000.
	maxGuardedCalls = 2048
	// A mount has at most 1/mountShareDivisor as many permits as are free: 256 if it is the only one in use.
	mountShareDivisor = 7
	// reservedProbePermits lets a probe start although the limits of its groups are reached.
	reservedProbePermits = 64
)

// threadPermits divides maxGuardedCalls among mounts, a mount's share among its directories, and a directory's among
// its files. Each takes at most as many permits as it leaves to the others, so no hung one can use them up.
// It is not safe for concurrent use.
type threadPermits struct {
	usedCount int
	groups    map[permitKey]*permitGroup
}

type permitKey struct {
	mountID         int
	directory, name string
	kind            stepKind
}

type permitGroup struct {
	usedCount int
	// progressedAt is the time of the first permit or of the latest release.
	progressedAt time.Time
	// released is nil until a call waits, and is closed by the next release.
	released chan struct{}
}

// listPermitKeys returns the keys of the mount, the directory and the file of step.
func listPermitKeys(step callStep) [3]permitKey {
	directory, name := path.Split(step.Path)
	return [...]permitKey{
		{mountID: step.MountID}, {step.MountID, directory, "", step.kind}, {step.MountID, directory, "/" + name, step.kind},
	}
}

// acquirePermit returns nil and no error if it has granted a permit, and otherwise a channel to wait for before the
// next attempt. It fails with errHung if a group at its limit has released no permit for probeTimeoutTicks.
func (p *threadPermits) acquirePermit(step callStep) (released <-chan struct{}, _ error) {
	keys, freeCount := listPermitKeys(step), maxGuardedCalls-p.usedCount
	if freeCount == 0 {
		return nil, errHung
	}
	if step.kind != stepProbe || freeCount < reservedProbePermits {
		if group := p.findFullGroup(keys, freeCount/mountShareDivisor); group != nil {
			return group.awaitRelease()
		}
	}
	p.usedCount++
	for _, key := range keys {
		if p.groups[key] == nil {
			p.groups[key] = &permitGroup{progressedAt: time.Now()}
		}
		p.groups[key].usedCount++
	}
	return nil, nil
}

// findFullGroup returns the first group of keys that has reached its limit, which is mountLimit for the first.
func (p *threadPermits) findFullGroup(keys [3]permitKey, mountLimit int) *permitGroup {
	limit := mountLimit
	for _, key := range keys {
		group := p.groups[key]
		if group == nil || group.usedCount >= limit {
			return group
		}
		limit -= group.usedCount
	}
	return nil
}

func (g *permitGroup) awaitRelease() (<-chan struct{}, error) {
	if time.Since(g.progressedAt) > probeTimeoutTicks*guardTick {
		return nil, errHung
	}
	if g.released == nil {
		g.released = make(chan struct{})
	}
	return g.released, nil
}

func (p *threadPermits) releasePermit(step callStep) {
	p.usedCount--
	for _, key := range listPermitKeys(step) {
		group := p.groups[key]
		if group.released != nil {
			close(group.released)
		}
		group.released, group.progressedAt = nil, time.Now()
		if group.usedCount--; group.usedCount == 0 {
			delete(p.groups, key)
		}
	}
}
