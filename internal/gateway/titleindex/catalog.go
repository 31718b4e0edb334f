package titleindex

import (
	"maps"
	"sync/atomic"
	"time"
)

// refreshCatalog fills current, the next scan of all titles. Until previous is outdated, it lists only what was unavailable.
func (i *Index) refreshCatalog(current, previous *scan) {
	switch {
	case previous.list != nil && !previous.isOutdated():
		current.list, current.digest = previous.list, previous.digest
		current.endedAt, current.duration = previous.endedAt, previous.duration
		i.relistDirectories(current, previous.unavailable, nil)
		maps.Copy(current.empty, previous.empty)
	case i.copyFromLister(current, previous):
	default:
		current.list, current.digest = previous.list, previous.list.computeDigest()
		duration := i.relistDirectories(current, directorySet{"": true}, nil)
		if len(current.unavailable) > 0 {
			duration = max(duration, previous.duration) // A scan that fails early is no reason to scan more often.
		}
		current.setDuration(duration, previous)
	}
}

// relistDirectories replaces the names of current.list below roots with those that the source has now. Below a directory
// that is unavailable it keeps them, and adds those of fallback. It returns the time that the other directories took.
func (i *Index) relistDirectories(current *scan, roots directorySet, fallback nameList) time.Duration {
	startedAt, base := time.Now(), current.list
	var lastNameDelay atomic.Int64
	current.builder.setNameCount(0)
	listing := newWalk(i.catalog, func(name string) error {
		lastNameDelay.Store(int64(time.Since(startedAt)))
		return i.allTitles.addName(current, name)
	})
	err := listing.listTrees(i.lifetime, roots)
	if err == nil && base == nil && fallback == nil { // No list can stand in for a directory.
		if err = listing.failures[""]; err == nil {
			err = listing.retryFailures(i.lifetime)
		}
	}
	duration := time.Since(startedAt)
	current.gaps, current.retryAt = listing.gaps, time.Now().Add(max(retryInterval, duration))
	if len(listing.failures) > 0 {
		duration = time.Duration(lastNameDelay.Load())
	}
	if err == nil {
		err = i.mergeListing(current, roots, fallback)
	}
	if current.err = err; err != nil {
		current.list, current.digest = nil, nameList(nil).computeDigest()
	}
	current.unread = listing.findUnread(current.list)
	return duration
}

// mergeListing replaces current.list with the names in its builder, which are those below roots, and the names that stay.
func (i *Index) mergeListing(current *scan, roots directorySet, fallback nameList) error {
	unlisted := maps.Clone(current.unavailable)
	isUnchanged := current.builder.countNames() == 0
	for root := range roots {
		if current.empty[root] {
			unlisted[root] = true // The gateway that has listed it may have had its disk.
		}
		isUnchanged = isUnchanged && unlisted[root]
	}
	if len(current.unavailable) > 0 {
		if err := i.copyNames(current, fallback, current.unavailable.coversName); err != nil {
			return err
		}
	}
	if isUnchanged && current.builder.countNames() == 0 {
		return nil
	} else if !roots[""] || len(unlisted) > 0 {
		isKept := func(name string) bool { return !roots.coversName(name) || unlisted.coversName(name) }
		if err := i.copyNames(current, current.list, isKept); err != nil {
			return err
		}
	}
	current.list = current.builder.buildList()
	current.digest = current.list.computeDigest()
	return nil
}

func (i *Index) copyNames(current *scan, list nameList, isSelected func(name string) bool) error {
	for name := range list.iterateNames {
		if isSelected(name) {
			if err := i.allTitles.addName(current, name); err != nil {
				return err
			}
		}
	}
	return nil
}
